//! The check mode names the handler that breaks a rule of the model API, and says which rule.

use std::sync::atomic::{AtomicU32, Ordering};

use serde::{Deserialize, Serialize};
use warpsim_engine::check::{self, Failure};
use warpsim_engine::{Diagnostic, Totals, sequential};
use warpsim_model::{Context, Event, Impossible, LpId, Model, Packed, Portable, Segment, Time, ensure};

const LOOKAHEAD: Time = Time::from_ns(10);
/// The lap on which the middle runner shows its flaw.
const FLAWED_LAP: u32 = 3;

/// Three runners pass a baton round. The first two share a segment.
struct Relay {
    flaw: Flaw,
    hidden: AtomicU32,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    HiddenInputToState,
    HiddenInputToDelay,
    HiddenInputToObservation,
    UnsavedState,
    StateLoadedWrongly,
    EventLoadedWrongly,
    Unpacking(Habit),
    TooFast,
    DroppedBaton,
}

#[derive(Clone, Copy, Debug, Default, Hash, Serialize, Deserialize, Portable)]
struct Baton {
    lap: u32,
    #[serde(deserialize_with = "load_halved")]
    halved: u32,
    habit: Habit,
}

/// What a baton's `unpack` does wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash, Serialize, Deserialize, Portable)]
enum Habit {
    #[default]
    Nothing,
    UnknownForm,
    WrongField,
}

impl Event for Baton {
    fn pack(&self) -> Option<Packed> {
        Some(Packed::new(self.habit as u8, [self.lap, self.halved]))
    }

    fn unpack(&Packed { form, fields: [lap, halved, unused, ..], .. }: &Packed) -> Option<Self> {
        match form {
            0 => Some(Self { lap, halved, habit: Habit::Nothing }),
            2 => Some(Self { lap: unused, halved, habit: Habit::WrongField }),
            _ => None,
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Runner {
    distance: u32,
    #[serde(skip)]
    unsaved: u32,
    #[serde(deserialize_with = "load_halved")]
    halved: u32,
}

fn load_halved<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    Ok(u32::deserialize(deserializer)? / 2)
}

impl Model for Relay {
    type Lp = Runner;
    type Event = Baton;
    type Observation = u32;
    type Statistics = ();

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        [2, 1].map(|lps| Segment { lps, weight: 1, lookahead: LOOKAHEAD }).to_vec()
    }

    fn start(&self, cx: &mut Context<Self>) -> Runner {
        if cx.me() == LpId(0) {
            cx.schedule(Time::ZERO, Baton::default());
        }
        Runner::default()
    }

    fn handle(&self, runner: &mut Runner, baton: &Baton, cx: &mut Context<Self>) -> Result<(), Impossible> {
        runner.distance += runner.unsaved + cx.random().below(100) as u32;
        // Within a segment, any delay is honest.
        let mut delay = if cx.me() == LpId(0) { Time::ZERO } else { LOOKAHEAD };
        let mut next = Baton { lap: baton.lap + cx.me().0 / 2, ..Baton::default() };
        if (cx.me(), baton.lap) == (LpId(1), FLAWED_LAP) {
            let hidden = self.hidden.fetch_add(1, Ordering::Relaxed);
            match self.flaw {
                Flaw::HiddenInputToState => runner.distance += hidden,
                Flaw::HiddenInputToDelay => delay += Time(hidden.into()),
                Flaw::HiddenInputToObservation => cx.observe(hidden),
                Flaw::UnsavedState => runner.unsaved = 1,
                Flaw::StateLoadedWrongly => runner.halved = 8,
                Flaw::EventLoadedWrongly => next.halved = 8,
                Flaw::Unpacking(habit) => next.habit = habit,
                Flaw::TooFast => delay -= Time(1),
                flaw => ensure!(flaw != Flaw::DroppedBaton, "the baton was dropped"),
            }
        }
        if baton.lap < 6 {
            cx.send(LpId((cx.me().0 + 1) % 3), delay, next);
        }
        Ok(())
    }

    fn name(&self, lp: LpId) -> String {
        format!("runner {}", lp.0)
    }
}

fn relay(flaw: Flaw) -> Relay {
    Relay { flaw, hidden: AtomicU32::new(0) }
}

fn check(flaw: Flaw) -> Result<Totals, Failure> {
    check::simulate(&relay(flaw)).map(|ledger| ledger.totals)
}

#[track_caller]
fn assert_named(flaw: Flaw, lap: u32, words: &str) {
    let Err(Failure::Handler(diagnostic)) = check(flaw) else { panic!("no handler was named") };
    let Diagnostic { lp, event, reason, .. } = *diagnostic;
    assert_eq!((lp.as_str(), event), ("runner 1", format!("{:?}", Baton { lap, ..Baton::default() })));
    assert!(reason.contains(words), "{reason}");
}

#[test]
fn a_sound_model_gets_the_result_of_a_plain_run() {
    assert_eq!(check(Flaw::None).unwrap(), sequential::simulate(&relay(Flaw::None)).unwrap().totals);
}

#[test]
fn a_handler_that_is_not_deterministic_is_named() {
    for flaw in [Flaw::HiddenInputToState, Flaw::HiddenInputToDelay, Flaw::HiddenInputToObservation] {
        assert_named(flaw, FLAWED_LAP, "not deterministic");
    }
}

#[test]
fn state_that_is_not_saved_is_named_when_it_first_matters() {
    assert_named(Flaw::UnsavedState, FLAWED_LAP + 1, "state that does not come back");
}

#[test]
fn state_that_loads_differently_is_named_at_the_next_event() {
    assert_named(Flaw::StateLoadedWrongly, FLAWED_LAP + 1, "its state does not come back");
}

#[test]
fn an_event_that_a_checkpoint_would_change_is_named() {
    assert_named(Flaw::EventLoadedWrongly, FLAWED_LAP, "it was serialised");
}

#[test]
fn an_event_that_a_batch_would_change_is_named() {
    for habit in [Habit::UnknownForm, Habit::WrongField] {
        assert_named(Flaw::Unpacking(habit), FLAWED_LAP, "it was packed");
    }
}

#[test]
fn an_event_a_picosecond_faster_than_the_lookahead_halts_it_as_it_does_a_plain_run() {
    let Err(Failure::Impossible(diagnostic)) = check(Flaw::TooFast) else { panic!("it was let through") };
    assert_eq!(diagnostic.lp, "runner 1");
    assert!(diagnostic.reason.contains("reaches runner 2 in 9.999ns, but the model's layout promises 10ns"));
    assert_eq!(Some(diagnostic), sequential::simulate(&relay(Flaw::TooFast)).err());
}

#[test]
fn an_impossible_state_is_the_fault_of_the_design_and_not_of_the_handler() {
    let Err(Failure::Impossible(diagnostic)) = check(Flaw::DroppedBaton) else { panic!("no bug was found") };
    assert_eq!(Some(diagnostic), sequential::simulate(&relay(Flaw::DroppedBaton)).err());
}
