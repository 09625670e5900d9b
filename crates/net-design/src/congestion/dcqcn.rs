//! DCQCN: a rate that marks cut, and that recovers by the clock.
//!
//! A flow's three clocks set no timers. They are run up to the present whenever the flow sends or hears something.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Bytes, Invalid, Portable, Time};
use warpsim_net_base::link::BANDWIDTHS;

use super::blueprint::{Blueprint, KEYS, Protocol};
use super::control::{Ack, Control, Flow, Needs, Window};

pub const ABOUT: &str = "For `roce`: a rate that marks cut, and that recovers by the clock.";

#[derive(Deserialize, JsonSchema)]
pub struct DcqcnKeys {
    /// How often alpha, the estimate of congestion, is updated. Default: `"1us"`.
    alpha_every: Option<Time>,
    /// The weight of an interval in alpha. Default: `0.00390625`.
    alpha_gain: Option<f64>,
    /// How often the rate is cut, if a mark has come. Default: `"4us"`.
    decrease_every: Option<Time>,
    /// How often the rate rises, counted from the last cut. Default: `"300us"`.
    increase_every: Option<Time>,
    /// For so many increases after a cut, the target rate stays as it is. Default: `1`.
    fast_recovery: Option<u64>,
    /// What the target grows by at the next increase. Default: 40 Mb/s for each 100 Gb/s of the link, and no less.
    additive_increase: Option<Bandwidth>,
    /// What it grows by at those after that. Default: 100 Mb/s for each 100 Gb/s of the link, and no less.
    hyper_increase: Option<Bandwidth>,
    /// The lowest rate. Default: `"100Mbps"`.
    min_rate: Option<Bandwidth>,
    // It gains the rule of the DCQCN paper, whose effect was not measured. It is off as in conweave-ns3, with which the
    // model is compared. Turn it on for a NIC that follows the paper. See journal/ethernet.md, for that comparison.
    /// Whether the target takes the rate's value at every cut, and not only at the first after an increase.
    /// Default: `false`.
    #[serde(default)]
    clamp_target: bool,
}

/// Rates are in bits a second.
pub struct Dcqcn {
    line_rate: u64,
    alpha_every: Time,
    alpha_gain: f64,
    decrease_every: Time,
    increase_every: Time,
    fast_recovery: u32,
    additive_increase: u64,
    hyper_increase: u64,
    min_rate: u64,
    clamp_target: bool,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Rate {
    current: u64,
    /// When the next packet may go.
    next_send: Time,
    /// From the first mark on.
    reaction: Option<Reaction>,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
struct Reaction {
    target: u64,
    alpha: f64,
    /// When alpha's interval ends, and whether a mark has come in it.
    alpha_at: Time,
    is_marked: bool,
    /// The cuts keep to a clock that began here.
    first_mark: Time,
    /// When the next cut is due, and the next increase; or [`Time::MAX`].
    cut_at: Time,
    increase_at: Time,
    /// Since the last cut.
    increases: u32,
}

const _: () = assert!(size_of::<Rate>() <= size_of::<warpsim_net_base::state::Wide>());

impl Dcqcn {
    pub fn new(given: DcqcnKeys, blueprint: &Blueprint) -> Result<Self, Invalid> {
        blueprint.require(Protocol::Roce, "dcqcn")?;
        let period = |key, value: Option<Time>, ns| KEYS.period(key, value.unwrap_or(Time::from_ns(ns)));
        let rate = |key, value: Option<Bandwidth>, mbps: u64| {
            Ok(KEYS.within(key, value.unwrap_or(Bandwidth(mbps * 1_000_000)), BANDWIDTHS)?.0)
        };
        // The target climbs back to a faster link's rate in as many steps.
        let scaled = |mbps: u64| mbps.max(mbps * (blueprint.bandwidth.0 / 1_000_000_000) / 100);
        Ok(Self {
            line_rate: blueprint.bandwidth.0,
            alpha_every: period("alpha_every", given.alpha_every, 1000)?,
            alpha_gain: KEYS.within("alpha_gain", given.alpha_gain.unwrap_or(1.0 / 256.0), 0.0..=1.0)?,
            decrease_every: period("decrease_every", given.decrease_every, 4000)?,
            increase_every: period("increase_every", given.increase_every, 300_000)?,
            fast_recovery: KEYS.repeats("fast_recovery", given.fast_recovery.unwrap_or(1))?,
            additive_increase: rate("additive_increase", given.additive_increase, scaled(40))?,
            hyper_increase: rate("hyper_increase", given.hyper_increase, scaled(100))?,
            min_rate: rate("min_rate", given.min_rate, 100)?.min(blueprint.bandwidth.0),
            clamp_target: given.clamp_target,
        })
    }

    /// Does all that was due up to `now`.
    fn run_clocks(&self, rate: &mut Rate, now: Time) {
        let Some(reaction) = &mut rate.reaction else { return };
        while reaction.cut_at.min(reaction.increase_at) <= now {
            if reaction.cut_at <= reaction.increase_at {
                self.cut(&mut rate.current, reaction);
            } else {
                self.increase(&mut rate.current, reaction);
            }
        }
    }

    fn update_alpha(&self, reaction: &mut Reaction, now: Time) {
        if reaction.alpha_at > now {
            return;
        }
        let (kept, later) = (1.0 - self.alpha_gain, (now - reaction.alpha_at).0 / self.alpha_every.0);
        let mark = if std::mem::take(&mut reaction.is_marked) { self.alpha_gain } else { 0.0 };
        reaction.alpha = (kept * reaction.alpha + mark) * libm::pow(kept, later as f64);
        reaction.alpha_at += self.alpha_every * (later + 1);
    }

    fn cut(&self, rate: &mut u64, reaction: &mut Reaction) {
        let now = std::mem::replace(&mut reaction.cut_at, Time::MAX);
        self.update_alpha(reaction, now);
        if self.clamp_target || reaction.increases > 0 {
            reaction.target = *rate;
        }
        *rate = ((*rate as f64 * (1.0 - reaction.alpha / 2.0)) as u64).max(self.min_rate);
        (reaction.increases, reaction.increase_at) = (0, now + self.increase_every);
    }

    fn increase(&self, rate: &mut u64, reaction: &mut Reaction) {
        let step = match reaction.increases.cmp(&self.fast_recovery) {
            std::cmp::Ordering::Less => 0,
            std::cmp::Ordering::Equal => self.additive_increase,
            std::cmp::Ordering::Greater => self.hyper_increase,
        };
        reaction.target = (reaction.target + step).min(self.line_rate);
        *rate = (*rate + reaction.target).div_ceil(2);
        reaction.increases = reaction.increases.saturating_add(1);
        reaction.increase_at =
            if *rate == self.line_rate { Time::MAX } else { reaction.increase_at + self.increase_every };
    }
}

impl Control for Dcqcn {
    type State = Rate;

    fn needs(&self) -> Needs {
        Needs { marks: true, ..Needs::default() }
    }

    fn start(&self, now: Time) -> Rate {
        Rate { current: self.line_rate, next_send: now, reaction: None }
    }

    fn is_as_new(&self, rate: &Rate) -> bool {
        rate.reaction.is_none()
    }

    fn window(&self, rate: &Rate) -> Option<Window> {
        rate.reaction.is_none().then_some(Window::UNLIMITED)
    }

    fn rate(&self, rate: &Rate) -> Option<Bandwidth> {
        Some(Bandwidth(rate.current))
    }

    fn may_send(&self, rate: &Rate, _: u32, _: &Flow) -> Option<Time> {
        Some(rate.next_send)
    }

    fn on_send(&self, rate: &mut Rate, bytes: u32, flow: &Flow) -> bool {
        self.run_clocks(rate, flow.now);
        if rate.current < self.line_rate {
            rate.next_send = flow.now + Bandwidth(rate.current).time_for(Bytes(bytes.into()));
        }
        false
    }

    fn on_ack(&self, rate: &mut Rate, ack: Ack, &Flow { now, .. }: &Flow) {
        if !ack.is_marked {
            return;
        }
        self.run_clocks(rate, now);
        let is_first = rate.reaction.is_none();
        let reaction = rate.reaction.get_or_insert_with(|| Reaction {
            target: self.line_rate,
            alpha: 1.0,
            alpha_at: now + self.alpha_every,
            is_marked: false,
            first_mark: now,
            cut_at: Time::MAX,
            increase_at: Time::MAX,
            increases: 0,
        });
        self.update_alpha(reaction, now);
        reaction.is_marked = !is_first;
        let ticks = (now - reaction.first_mark).0 / self.decrease_every.0;
        reaction.cut_at = reaction.first_mark + self.decrease_every * (ticks + 1);
    }
}
