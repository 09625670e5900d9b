//! Two hosts with one worker each, of which a test runs one and plays the other.

use std::collections::VecDeque;

use warpsim_engine::gvt::{Grid, Report};
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{BadInput, Options, Pool, Step, Transport, Worker};
use warpsim_engine::{Codec, Dictionary, Entry};
use warpsim_model::{Event, Model, Time};

/// The frames to and from the host that the test plays.
#[derive(Default)]
pub struct Peer {
    pub inbox: VecDeque<Vec<u8>>,
    pub sent: Vec<Vec<u8>>,
    dictionary: Dictionary,
}

impl Transport for Peer {
    fn send(&mut self, _: usize, frame: &[u8]) {
        self.sent.push(frame.to_vec());
    }

    fn receive(&mut self, _: usize, frame: &mut Vec<u8>) -> bool {
        self.inbox.pop_front().map(|next| frame.extend(next)).is_some()
    }

    fn has_input(&self, _: usize) -> bool {
        !self.inbox.is_empty()
    }
}

impl Peer {
    /// The next frame for the worker, if it is to hold these entries.
    pub fn frame_of<E: Event>(&mut self, entries: &[Entry<E>]) -> Vec<u8> {
        let (mut codec, mut frame) = (Codec::default(), Vec::new());
        entries.iter().for_each(|&entry| codec.push(entry, &mut self.dictionary, &mut frame));
        codec.finish(&mut self.dictionary, &mut frame);
        frame.push(0);
        frame
    }

    /// Lets the worker go on until it needs another frame.
    pub fn run<M: Model>(&mut self, worker: &mut Worker<M>) -> Result<(), BadInput> {
        while !matches!(worker.step(self, false)?, Step::AwaitsFrames) {}
        Ok(())
    }
}

pub fn pool<M: Model>(model: &M, rank: usize, options: &Options) -> Pool<M> {
    let plan = Partition::new(&model.layout(), &ClusterShape::even(2, 2)).plan(rank, 1);
    Pool::new(&model.layout(), &plan, Grid::new(2), options, Time::ZERO)
}

/// The events that the second host sends the first at the start of the run.
pub fn first_entries<M: Model>(model: &M) -> Vec<Entry<M::Event>> {
    let (pool, mut peer) = (pool(model, 1, &Options::default()), Peer::default());
    peer.run(&mut Worker::new(model, &pool, 0, None)).unwrap();
    let [frame] = &peer.sent[..] else { panic!("the batch and the report should be one frame") };
    let (&report_length, rest) = frame.split_last().unwrap();
    let (batches, mut entries) = (&rest[..rest.len() - usize::from(report_length)], Vec::new());
    let keep = |entry| {
        entries.push(entry);
        Ok(())
    };
    Codec::default().read(batches, &mut Dictionary::default(), keep).unwrap();
    entries
}

pub fn frame_of_report(report: &Report) -> Vec<u8> {
    let mut frame = postcard::to_stdvec(report).unwrap();
    frame.push(frame.len() as u8);
    frame
}
