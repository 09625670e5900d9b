//! The check mode names the handler that breaks a rule on passive events, which a sequential run would never notice.

use serde::{Deserialize, Serialize};
use warpsim_engine::check::{self, Failure};
use warpsim_engine::sequential;
use warpsim_model::{Context, Event, Impossible, Model, Portable, Segment, Time};

/// One port, which is given credits of 1, 2 and 3. After the second it sends a packet of 3, and then one of 2 that
/// has to wait for the third.
struct Link(Flaw);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    CreditIsObserved,
    AbsorbsTooLittle,
    AbsorbDependsOnOrder,
    NeverCatchesUp,
    ReadsBeforeCatchingUp,
    PausesWithoutCatchingUp,
    WordIsTooShort,
    AbsorbFillsTheCounter,
    PassiveMaintenance,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
enum Signal {
    Start,
    Credit(u32),
    Packet(u32),
    Pause,
    KeepAlive,
}

impl Event for Signal {
    fn is_maintenance(&self) -> bool {
        matches!(self, Self::KeepAlive)
    }

    fn to_passive(&self) -> Option<u32> {
        match *self {
            Self::Credit(amount) => Some(amount % 256),
            Self::KeepAlive => Some(0),
            _ => None,
        }
    }

    fn from_passive(amount: u32) -> Self {
        Self::Credit(amount)
    }
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Port {
    credit: u32,
    last_credit: u32,
    is_waiting: bool,
}

impl Link {
    fn add_credit(&self, port: &mut Port, amount: u32) {
        port.credit += amount;
        if self.0 == Flaw::AbsorbDependsOnOrder {
            port.last_credit = amount;
        }
    }

    fn on_packet(&self, port: &mut Port, size: u32, cx: &mut Context<Self>) {
        if self.0 == Flaw::ReadsBeforeCatchingUp {
            cx.observe(port.credit);
        }
        if port.credit < size && self.0 != Flaw::NeverCatchesUp {
            cx.catch_up(|amount| self.add_credit(port, amount));
        }
        match port.credit.checked_sub(size) {
            Some(rest) => port.credit = rest,
            None => port.is_waiting = true,
        }
    }

    fn schedule_all(&self, cx: &mut Context<Self>) {
        use Signal::{Credit, Packet};
        for (time, signal) in
            [(10, Credit(1)), (20, Credit(2)), (30, Packet(3)), (40, Packet(2)), (50, Credit(3))]
        {
            cx.schedule(Time(time), signal);
        }
        match self.0 {
            Flaw::PausesWithoutCatchingUp => cx.schedule(Time(5), Signal::Pause),
            Flaw::WordIsTooShort => cx.schedule(Time(60), Credit(300)),
            Flaw::PassiveMaintenance => cx.schedule(Time(60), Signal::KeepAlive),
            _ => {}
        }
    }
}

impl Model for Link {
    type Lp = Port;
    type Event = Signal;
    type Observation = u32;
    type Statistics = ();

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: Time(1) }]
    }

    fn start(&self, cx: &mut Context<Self>) -> Port {
        cx.schedule(Time::ZERO, Signal::Start);
        Port::default()
    }

    fn handle(&self, port: &mut Port, signal: Signal, cx: &mut Context<Self>) -> Result<(), Impossible> {
        match signal {
            Signal::Start => self.schedule_all(cx),
            Signal::Credit(amount) => {
                if self.0 == Flaw::AbsorbFillsTheCounter {
                    cx.catch_up(|amount| self.add_credit(port, amount));
                }
                self.add_credit(port, amount);
                if std::mem::take(&mut port.is_waiting) || self.0 == Flaw::CreditIsObserved {
                    cx.observe(amount);
                }
            }
            Signal::Packet(size) => self.on_packet(port, size, cx),
            Signal::Pause => port.is_waiting = true,
            Signal::KeepAlive => {}
        }
        Ok(())
    }

    fn defers_passive_events(&self) -> bool {
        true
    }

    fn can_defer(&self, port: &Port, _: u32) -> bool {
        !port.is_waiting && (self.0 != Flaw::AbsorbFillsTheCounter || port.credit == 0)
    }

    fn absorb(&self, port: &mut Port, amount: u32) {
        self.add_credit(port, amount - u32::from(self.0 == Flaw::AbsorbsTooLittle));
    }
}

#[track_caller]
fn assert_named(flaw: Flaw, event: &str, words: &str) {
    let Err(Failure::Handler(diagnostic)) = check::simulate(&Link(flaw)) else { panic!("{flaw:?} passed") };
    assert!(diagnostic.event == event && diagnostic.reason.contains(words), "{flaw:?}: {diagnostic:?}");
}

#[test]
fn a_model_that_keeps_the_rules_gets_the_result_of_a_plain_run() {
    let model = Link(Flaw::None);
    assert_eq!(check::simulate(&model).unwrap().totals, sequential::simulate(&model).unwrap().totals);
}

#[test]
fn a_deferrable_event_whose_handler_differs_from_absorb_is_named() {
    for flaw in [Flaw::CreditIsObserved, Flaw::AbsorbsTooLittle] {
        assert_named(flaw, "Credit(1)", "just what `absorb` does");
    }
}

#[test]
fn a_handler_that_depends_on_deferred_events_or_on_their_order_is_named() {
    for flaw in [Flaw::ReadsBeforeCatchingUp, Flaw::AbsorbDependsOnOrder] {
        assert_named(flaw, "Packet(3)", "when 2 earlier passive events were deferred");
    }
}

#[test]
fn a_handler_that_begins_to_wait_without_catching_up_is_named() {
    assert_named(
        Flaw::PausesWithoutCatchingUp,
        "Pause",
        "Credit(1), which is on its way, can no longer be deferred",
    );
    assert_named(Flaw::NeverCatchesUp, "Packet(3)", "did not call `catch_up`");
}

#[test]
fn an_event_that_is_not_fit_to_be_passive_is_named_when_it_is_sent() {
    assert_named(Flaw::WordIsTooShort, "Start", "it was made passive, and read as Some(Credit(44))");
    assert_named(Flaw::PassiveMaintenance, "Start", "can't be passive");
}

/// The engine asks of several events at once whether they can be deferred, before it absorbs any.
#[test]
fn a_deferrable_event_after_which_another_cannot_be_deferred_is_named() {
    assert_named(Flaw::AbsorbFillsTheCounter, "Credit(1)", "once it is absorbed, Credit(2)");
}
