//! Ways of using wires and hops that would make a parallel run differ.

use serde::{Deserialize, Serialize};
use warpsim_engine::worker::Optimism;
use warpsim_engine::{check, sequential};
use warpsim_model::{
    Context, Event, FastPaths, Header, Hops, Impossible, Link, LpId, Model, Portable, Segment, Time, Wires,
};

use crate::{assert_named, host};

const LPS: u32 = 8;
const FLIGHT: Time = Time::from_ns(16);

/// A ring of switches that pass packets on.
#[derive(Clone, Copy, PartialEq)]
enum Ring {
    Sound,
    SendsTwoAtOnce,
    NamesAnotherSender,
    HopsWithoutCounting,
    CountsAndDeclines,
    OverstatesItsDelay,
    SendsAWordThatItsEventDrops,
    RoutesByItsState,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Packet(u32);

impl Event for Packet {
    fn from_packet(_: u16, header: &Header) -> Option<Self> {
        Some(Self(header[0]))
    }

    fn as_packet(&self) -> Option<(u16, Header)> {
        Some((0, [self.0; 8]))
    }
}

#[derive(Debug, Serialize, Deserialize, Portable)]
struct Switch {
    next: Link,
    passed: u32,
}

impl Ring {
    fn send(&self, switch: &Switch, hops: u32, wires: &mut Wires<Self>) {
        let copies = if *self == Self::SendsTwoAtOnce && hops == 10 { 2 } else { hops.min(1) };
        let amend = |header: &mut Header| header[7] += u32::from(*self == Self::SendsAWordThatItsEventDrops);
        (0..copies).for_each(|_| wires.send_packet(switch.next, 0, FLIGHT, &[hops - 1; 8], amend));
    }
}

impl Model for Ring {
    type Lp = Switch;
    type Event = Packet;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 2, weight: 1, lookahead: FLIGHT }; LPS as usize / 2]
    }

    fn is_switch(&self, _: LpId) -> bool {
        true
    }

    fn least_delay_except_downlinks(&self) -> Time {
        FLIGHT + Time((*self == Self::OverstatesItsDelay).into())
    }

    fn far_end(&self, lp: LpId, _: u16) -> LpId {
        if *self == Self::NamesAnotherSender { lp } else { LpId((lp.0 + LPS - 1) % LPS) }
    }

    fn start(&self, cx: &mut Context<Self>) -> Switch {
        let switch = Switch { next: cx.link_to(LpId((cx.me().0 + 1) % LPS)), passed: 0 };
        self.send(&switch, 500, &mut cx.wires());
        if *self == Self::RoutesByItsState {
            cx.send_packet(switch.next, 0, FLIGHT + Time(1), &[500; 8], |_| {});
        }
        switch
    }

    fn handle(&self, switch: &mut Switch, packet: &Packet, cx: &mut Context<Self>) -> Result<(), Impossible> {
        switch.passed += 1;
        self.send(switch, packet.0, &mut cx.wires());
        Ok(())
    }

    #[inline(always)]
    fn fast_paths(&self) -> &impl FastPaths<Self> {
        self
    }
}

impl FastPaths<Self> for Ring {
    fn hop(&self, hops: impl Hops<Self>) {
        if *self == Self::RoutesByItsState {
            return hops.each_routed(
                |switch, _, _| switch.passed,
                |switch, _, header, passed, wires| {
                    switch.passed = passed + 1;
                    self.send(switch, header[0], wires);
                    true
                },
            );
        }
        hops.each(|switch, _, header, wires| {
            switch.passed += u32::from(*self != Self::HopsWithoutCounting);
            let goes_on = *self != Self::CountsAndDeclines;
            goes_on.then(|| self.send(switch, header[0], wires)).is_some()
        });
    }
}

#[test]
fn a_hop_that_does_what_the_handler_does_passes_the_check() {
    let expected = sequential::simulate(&Ring::Sound).unwrap().totals;
    assert_eq!(expected.real, 500 * u64::from(LPS));
    assert_eq!(check::simulate(&Ring::Sound).unwrap().totals, expected);
    assert_eq!(host::simulate(&Ring::Sound, 2, Optimism::None).unwrap().totals, expected);
}

#[test]
fn two_packets_that_come_to_one_port_at_one_time_are_named() {
    assert_eq!(assert_named(&Ring::SendsTwoAtOnce, "at the same time as another").event, "Packet(10)");
}

#[test]
fn a_port_that_names_another_sender_is_named() {
    assert_named(&Ring::NamesAnotherSender, "`Model::far_end`");
}

#[test]
fn a_hop_that_differs_from_the_handler_or_declines_after_a_change_is_named() {
    for model in [Ring::HopsWithoutCounting, Ring::CountsAndDeclines] {
        assert_named(&model, "`FastPaths::hop`");
    }
}

#[test]
fn a_packet_that_beats_the_least_delay_between_switches_halts_every_engine_alike() {
    let model = Ring::OverstatesItsDelay;
    let expected = sequential::simulate(&model).err().unwrap();
    assert!(expected.reason.contains("`Model::least_delay_except_downlinks`"), "{}", expected.reason);
    assert_eq!(host::simulate(&model, 2, Optimism::None).err(), Some(expected));
}

#[test]
fn a_header_that_its_event_does_not_give_back_is_named() {
    assert_named(&Ring::SendsAWordThatItsEventDrops, "`Event::as_packet`");
}

#[test]
fn a_route_that_goes_by_what_hops_change_is_named() {
    assert_named(&Ring::RoutesByItsState, "`route`");
}
