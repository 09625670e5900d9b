//! The files that a scenario names, each fetched once for all of a machine's runs.

use std::collections::hash_map::Entry;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use warpsim_files::{self as fs, Look};
use warpsim_runtime::Job;
use warpsim_store::{held, own, sync_and_close};

use super::errand::Work;
use crate::remote::lock;
use crate::remote::protocol::{Answer, Assignment, Keeper, Key, Report, Request};
use crate::remote::shelf::{self, Ask};

const ASK_AGAIN: Duration = Duration::from_secs(1);

impl Work {
    /// The job with its files. Unless the study is trusted, the large ones are on this machine's shelf, whatever it says.
    pub(super) fn complete(&mut self, assignment: &Assignment) -> io::Result<Job> {
        let shop = self.shop.clone();
        let (mut sets, mut job) = (lock(&shop.file_sets), assignment.job.clone());
        if let Some(key) = assignment.files {
            if let Entry::Vacant(place) = sets.entry(key) {
                // The run takes these for its scenario's, so nothing later would notice damage.
                let is_sound = |packed: &Vec<u8>| Key::of(&serde_bytes::Bytes::new(packed)) == key;
                let mut packed = own::read(&self.fetch(key, false)?)?;
                if !is_sound(&packed) {
                    packed = Some(own::read(&self.fetch(key, true)?)?)
                        .filter(is_sound)
                        .ok_or(io::ErrorKind::InvalidData)?;
                }
                let plain = lz4_flex::block::decompress_size_prepended(&packed).map_err(io::Error::other)?;
                place.insert(postcard::from_bytes(&plain).map_err(io::Error::other)?);
            }
            job.files = sets[&key].clone();
        }
        for (name, place) in &mut job.large_files {
            if !(shop.trusts_study && fs::outside::is_file(&place)) {
                let key = assignment.large_files.get(name).ok_or(io::ErrorKind::NotFound)?;
                *place = held::name_of(&self.fetch(*key, false)?).to_string_lossy().into_owned();
            }
        }
        Ok(job)
    }

    /// A run checks its large files itself, and fails if one is damaged. So they are then fetched again.
    pub(super) fn doubt_large_files(&self, keys: impl Iterator<Item = Key>) {
        keys.for_each(|key| _ = fs::remove_file(self.shop.shelf.input(key)));
    }

    /// One that `is_damaged` is fetched again, from the study.
    fn fetch(&mut self, key: Key, is_damaged: bool) -> io::Result<PathBuf> {
        let (shelf, study) = (self.shop.shelf.clone(), self.post().study);
        let file = shelf.input(key);
        let draft = file.with_extension("part");
        let get = |ask: &mut Ask| {
            let mut open = shelf.begin(&draft)?;
            let fetched = shelf::get(ask, None, key, &mut open).and_then(|()| sync_and_close(open));
            fetched.and_then(|()| fs::rename(&draft, &file)).inspect_err(|_| _ = fs::remove_file(&draft))
        };
        let mut outcome = Ok(());
        if is_damaged {
            outcome = self.visit(&Keeper::Study, get);
        } else if !file.is_present() {
            outcome = self.await_source(key).and_then(|source| match self.visit(&source, get) {
                Err(_) if source != Keeper::Study => self.visit(&Keeper::Study, get),
                outcome => outcome,
            });
        }
        study.send(&Report::Fetched(outcome.is_ok().then_some(key)));
        outcome.map(|()| file)
    }

    fn await_source(&mut self, key: Key) -> io::Result<Keeper> {
        while !self.is_called_off() {
            match self.ask_study(Request::Source(key))? {
                Answer::Source(Some(source)) => return Ok(source),
                _ => std::thread::sleep(ASK_AGAIN),
            }
        }
        Err(io::ErrorKind::Interrupted.into())
    }
}
