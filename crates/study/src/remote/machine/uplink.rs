//! How a machine reaches its study and hears it. Silence is counted in ticks, so a pause of this machine is not the study's.

use std::io::{self, BufRead};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use miette::miette;
use serde::de::DeserializeOwned;
use warpsim_cluster::build_hash;
use warpsim_runtime::start_thread;
use warpsim_transport::{Credentials, DialError, Line, Mismatch, Secret, random};

use crate::console::warn;
use crate::failure::{Failure, While};
use crate::remote::protocol::{LONGEST_PAUSE, Login, Order};
use crate::remote::wire::{Assembly, Way, Wire, frame_in};

const TICK: Duration = Duration::from_secs(1);
/// After so many silent ticks a machine calls again. One that the study has logged in to can't, so it waits longer and exits.
const SILENT_TICKS: u32 = 15;
const SILENT_TICKS_OF_A_LOGIN: u32 = 60;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause before the next call doubles, from the first of these to the second. Up to half is taken off at random.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), LONGEST_PAUSE];

pub(super) enum Event {
    /// The study has this build, and waits for a hello.
    Linked(Arc<Wire>),
    Order(Order),
    Unlinked,
    /// There will be no further link.
    GivenUp(Result<(), Failure>),
}

/// The receiving side of a link.
struct Ear<F> {
    next_frame: F,
    silent_ticks: Arc<AtomicU32>,
}

impl<F: FnMut() -> Option<Vec<u8>>> Ear<F> {
    fn new(next_frame: F) -> Self {
        Self { next_frame, silent_ticks: Arc::default() }
    }

    /// Calls `on_silence` once nothing has come for so many ticks, unless this is dropped first.
    fn watch(&self, ticks: u32, on_silence: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let silent: Weak<_> = Arc::downgrade(&self.silent_ticks);
        start_thread(thread::Builder::new(), move || {
            while let Some(so_far) = silent.upgrade().map(|silent| silent.fetch_add(1, Relaxed)) {
                if so_far >= ticks {
                    return on_silence();
                }
                thread::sleep(TICK);
            }
        })
    }

    fn message<T: DeserializeOwned>(&mut self) -> Option<T> {
        let mut assembly = Assembly::default();
        loop {
            let frame = (self.next_frame)()?;
            self.silent_ticks.store(0, Relaxed);
            if let Some(message) = assembly.add(frame) {
                return message.ok();
            }
        }
    }

    /// Tells the study this build, and fails if that has another. There is no answer if the link has ended.
    fn compare_builds(&mut self, wire: &Wire) -> Result<Option<()>, Failure> {
        let own = build_hash().while_("reading this program")?;
        wire.send(&own);
        match self.message::<String>() {
            Some(build) if build != own => {
                _ = wire.flush();
                Err(Failure::BadInput(miette!("the sweep has another build of warpsim")))
            }
            build => Ok(build.map(drop)),
        }
    }

    /// Passes orders on until the link ends.
    fn relay(&mut self, wire: &Arc<Wire>, events: &Sender<Event>) {
        _ = events.send(Event::Linked(wire.clone()));
        while let Some(order) = self.message() {
            _ = events.send(Event::Order(order));
        }
        wire.close();
        _ = events.send(Event::Unlinked);
    }
}

/// For a machine that a study has logged in to. The function says whether that has gone.
pub(super) fn answer_login() -> Result<(Login, Receiver<Event>, impl Fn() -> bool), Failure> {
    let mut ear =
        Ear::new(|| io::stdin().lock().lines().map_while(Result::ok).find_map(|line| frame_in(&line)));
    let (wire, (sender, events)) = (Wire::new(Way::StandardOutput), mpsc::channel());
    // Its runs die with it.
    ear.watch(SILENT_TICKS_OF_A_LOGIN, || signal_hook::low_level::exit(1)).while_("starting")?;
    let login = ear.compare_builds(&wire)?.and_then(|()| ear.message());
    let login =
        login.ok_or("the command in --launch must pass standard input on").while_("waiting for a sweep")?;
    let is_gone = Arc::new(AtomicBool::new(false));
    let has_gone = is_gone.clone();
    let relay = move || {
        ear.relay(&wire, &sender);
        has_gone.store(true, Relaxed);
        _ = sender.send(Event::GivenUp(Ok(())));
    };
    start_thread(thread::Builder::new(), relay).while_("starting")?;
    Ok((login, events, move || is_gone.load(Relaxed)))
}

/// Calls the study, and again whenever the link ends, until it has not answered for as long as the `patience`.
pub(super) fn keep_calling(
    address: String,
    secret: &Secret,
    patience: Duration,
) -> io::Result<Receiver<Event>> {
    let ((sender, events), credentials) = (mpsc::channel(), Credentials::derive(secret));
    let keep_calling = move || {
        let (mut waited, mut pause, mut has_said) = (Duration::ZERO, PAUSES[0], false);
        // Once the secret has proved right, whoever has another is a stranger on the study's port.
        let mut was_linked = false;
        let failure = loop {
            let began = std::time::Instant::now();
            match Line::call(&address, &credentials, CALL_TIMEOUT).map(|line| talk(line, &sender)) {
                Ok(Err(failure)) => break failure,
                Ok(Ok(true)) => {
                    (waited, pause, has_said, was_linked) = (Duration::ZERO, PAUSES[0], false, true)
                }
                Err(DialError::Stranger { mismatch: Mismatch::Secret, .. }) if !was_linked => {
                    let help = format!("set {} to the same random text there and here", Secret::VARIABLE);
                    break Failure::BadInput(miette!(
                        help = help,
                        "the sweep at {address} has another secret"
                    ));
                }
                outcome => {
                    let why = outcome.err().map_or("it has hung up".into(), |error| error.to_string());
                    waited += began.elapsed().min(CALL_TIMEOUT);
                    if waited > patience {
                        break Failure::Other(miette!("no sweep answers at {address}: {why}"));
                    }
                    if pause == PAUSES[1] && !std::mem::replace(&mut has_said, true) {
                        warn(&format!("waiting for a sweep at {address}: {why}"));
                    }
                }
            }
            let slept = pause.mul_f64(1.0 - (random() % 512) as f64 / 1024.0);
            thread::sleep(slept);
            waited += slept;
            pause = PAUSES[1].min(pause * 2);
        };
        _ = sender.send(Event::GivenUp(Err(failure)));
    };
    start_thread(thread::Builder::new(), keep_calling).map(|()| events)
}

/// Returns, once the link has ended, whether the study had answered.
fn talk(line: Line, events: &Sender<Event>) -> Result<bool, Failure> {
    let line = Arc::new(line);
    let (wire, mut ear) = (Wire::new(Way::Tls(line.clone())), Ear::new(|| line.receive(Duration::MAX).ok()));
    let watched = Arc::downgrade(&wire);
    ear.watch(SILENT_TICKS, move || watched.upgrade().iter().for_each(|wire| wire.close()))
        .while_("listening")?;
    Ok(ear.compare_builds(&wire)?.map(|()| ear.relay(&wire, events)).is_some())
}
