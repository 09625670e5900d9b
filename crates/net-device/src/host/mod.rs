//! The part of an endpoint that is above its NIC, in either kind of fabric: its traffic patterns and its chassis.

mod chassis;
pub mod finish;
pub mod start;
pub mod view;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use warpsim_model::{Context, Impossible, Keyed, Portable, Time, impossible};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_base::state::AnyState;
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::{Event, Manifest};
use warpsim_net_design::wire::transfer::{Side, Transfer};
use warpsim_net_figures::observation::{Message, Observation};
use warpsim_net_workload::traffic::Tally;

use self::chassis::Chassis;
use self::start::start_entry;
use self::view::{HostInterface, HostView};
use crate::any_network::AnyNetwork;
use crate::reduction::Aggregator;
use crate::submission::Submission;

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct HostState {
    /// Its part in each of the traffic entries that it has one in, in their order.
    pub roles: Box<[(EntryId, AnyState)]>,
    chassis: Option<Box<Chassis>>,
    pub messages_received: u64,
    /// Payload.
    pub bytes_received: u64,
    /// Of the messages received that were created in the measuring window.
    mean_latency: Mean,
    worst_latency: Time,
}

/// A sum of picoseconds, which outgrows a [`Time`], above a count. It is aligned as a word is, since an LP's state begins a word
/// before a cache line ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
#[repr(C, packed(8))]
struct Mean(u128);

impl Mean {
    const COUNT_BITS: u32 = 40;

    #[inline(always)]
    fn add(&mut self, time: Time) {
        self.0 += u128::from(time.0) << Self::COUNT_BITS | 1;
    }

    fn get(self) -> Option<u64> {
        (self.0 >> Self::COUNT_BITS).checked_div(self.0 % (1 << Self::COUNT_BITS)).map(|mean| mean as u64)
    }
}

impl HostState {
    /// Starts its traffic patterns.
    pub fn start<M: AnyNetwork>(
        nic: &mut impl HostInterface<M>,
        network: &Network,
        cx: &mut Context<M>,
    ) -> Self {
        let mut chassis = Chassis::if_needed(network);
        let entries = (0..).map(EntryId).zip(&network.traffic);
        let roles = entries.filter_map(|(entry, pattern)| {
            start_entry(entry, (nic.id(), nic.bandwidth(network)), network, cx, |cx| {
                pattern.start(&mut HostView {
                    entry,
                    pause: Time::ZERO,
                    nic,
                    chassis: &mut chassis,
                    network,
                    cx,
                })
            })
        });
        Self {
            roles: roles.collect(),
            chassis,
            messages_received: 0,
            bytes_received: 0,
            mean_latency: Mean(0),
            worst_latency: Time::ZERO,
        }
    }

    /// A traffic pattern's timer has gone off.
    #[inline(always)]
    pub fn on_timer<M: AnyNetwork>(
        &mut self,
        (entry, tag): (EntryId, u32),
        nic: &mut impl HostInterface<M>,
        network: &Network,
        cx: &mut Context<M>,
    ) -> Result<(), Impossible> {
        let role = role(&mut self.roles, entry)?;
        let host = &mut HostView { entry, pause: Time::ZERO, nic, chassis: &mut self.chassis, network, cx };
        network.traffic[entry.index()].on_timer(role, tag, host)
    }

    /// Takes the events of its chassis, and refuses any other.
    #[inline(never)]
    pub fn handle_in_chassis<M: AnyNetwork>(
        &mut self,
        event: &Event<M::Packet>,
        nic: &mut impl HostInterface<M>,
        network: &Network,
        cx: &mut Context<M>,
    ) -> Result<(), Impossible> {
        match (event, &mut self.chassis, network.servers.scale_up) {
            (Event::Handover, Some(chassis), _) => {
                chassis.on_handover(cx, |message, cx| nic.submit(message, network, cx))
            }
            (&Event::Reduced(manifest), Some(chassis), _) => {
                chassis.messages_sent += 1;
                self.on_message_past_nic((nic.id(), manifest), nic, network, cx)
            }
            (&Event::ScaleUpWhole(message), ..) => self.on_transfer(message, nic, network, cx),
            (Event::ScaleUpAlarm(Side::Sending), Some(chassis), Some(switch)) => {
                chassis.sender.serve(nic.id(), switch, network, cx);
                Ok(())
            }
            (
                Event::ScaleUpHead(_) | Event::ScaleUpTail(_) | Event::ScaleUpAlarm(_),
                Some(chassis),
                Some(switch),
            ) => {
                let arrived = &mut SmallVec::new();
                chassis.receiver.handle(event, (switch.bandwidth, arrived), network, cx);
                arrived.iter().try_for_each(|&message| self.on_transfer(message, nic, network, cx))
            }
            _ => Err(event.unexpected_at("an endpoint")),
        }
    }

    /// All of a message has come through the scale-up switch, for this endpoint or for its NIC.
    fn on_transfer<M: AnyNetwork>(
        &mut self,
        Transfer { source, destination, size, created, entry, tag }: Transfer,
        nic: &mut impl HostInterface<M>,
        network: &Network,
        cx: &mut Context<M>,
    ) -> Result<(), Impossible> {
        if let Some(chassis) = self.chassis.as_mut().filter(|_| destination != nic.id()) {
            cx.observe(Observation::Forwarded);
            let origin = source.0.wrapping_sub(nic.id().0) as i16;
            let message = Submission { destination, size, created, entry, tag, origin, random: *cx.random() };
            let is_held = chassis.hold(message, cx.now(), network, cx)?;
            return if is_held { Ok(()) } else { nic.submit(message, network, cx) };
        }
        let manifest = Manifest { first: 0, size, created, entry, tag, origin: 0 };
        self.bytes_received += size.0;
        cx.observe(Observation::ScaledUp { time: cx.now(), size });
        self.on_message_past_nic((source, manifest), nic, network, cx)
    }

    /// A message has arrived of which the NIC knows nothing.
    fn on_message_past_nic<M: AnyNetwork>(
        &mut self,
        (source, manifest): (EndpointId, Manifest),
        nic: &mut impl HostInterface<M>,
        network: &Network,
        cx: &mut Context<M>,
    ) -> Result<(), Impossible> {
        // A NIC with connections records a message when it is closed, and no sender will close this one.
        if network.nic.is_some() {
            let message = Message::new(source, nic.id(), manifest, cx.now());
            cx.observe(Observation::Closed { message, acknowledged: Time::MAX });
        }
        self.on_message((source, manifest), nic, network, cx)
    }

    /// Prefetches its chassis, and the list of its parts in entries.
    #[inline]
    pub fn prefetch(&self) {
        warpsim_model::prefetch(&self.roles);
        self.chassis.as_deref().inspect(|&chassis| warpsim_model::prefetch_one(chassis));
    }

    /// Prefetches what its scale-up port holds, once its chassis has been [prefetched](Self::prefetch).
    #[inline]
    pub fn prefetch_scale_up(&self) {
        if let Some(chassis) = &self.chassis {
            chassis.sender.prefetch();
            chassis.receiver.prefetch();
        }
    }

    /// Prefetches the first of those parts.
    #[inline]
    pub fn prefetch_first_role(&self) {
        self.roles.first().inspect(|(_, role)| role.prefetch());
    }

    /// Prefetches its part in an entry.
    #[inline(never)]
    pub fn prefetch_role(&self, entry: EntryId) {
        _ = self
            .roles
            .binary_search_by_key(&entry, |&(entry, _)| entry)
            .map(|place| self.roles[place].1.prefetch());
    }

    /// All of a message has arrived.
    #[inline(always)]
    pub fn on_message<M: AnyNetwork>(
        &mut self,
        (sender, manifest): (EndpointId, Manifest),
        nic: &mut impl HostInterface<M>,
        network: &Network,
        cx: &mut Context<M>,
    ) -> Result<(), Impossible> {
        let Manifest { entry, tag, created, .. } = manifest;
        self.messages_received += 1;
        if network.recording.window.contains(created) {
            self.mean_latency.add(cx.now() - created);
            self.worst_latency = self.worst_latency.max(cx.now() - created);
        }
        cx.observe(Observation::Completed(Message::new(sender, nic.id(), manifest, cx.now())));
        let pattern = &network.traffic[entry.index()];
        if !pattern.reacts() {
            return Ok(());
        }
        let role = role(&mut self.roles, entry)?;
        pattern.on_message(
            role,
            manifest.source(sender),
            tag,
            &mut HostView { entry, pause: Time::ZERO, nic, chassis: &mut self.chassis, network, cx },
        )
    }

    /// The packets with these sequence numbers have been acknowledged.
    #[cold]
    pub fn on_acknowledged<M: AnyNetwork>(
        &mut self,
        packets: Range<u32>,
        nic: &mut impl HostInterface<M>,
        network: &Network,
        cx: &mut Context<M>,
    ) -> Result<(), Impossible> {
        for (entry, role) in &mut self.roles {
            let host = &mut HostView {
                entry: *entry,
                pause: Time::ZERO,
                nic,
                chassis: &mut self.chassis,
                network,
                cx,
            };
            let pattern = &network.traffic[entry.index()];
            packets.clone().try_for_each(|sequence| pattern.on_acknowledged(role, sequence, host))?;
        }
        Ok(())
    }

    /// The messages that it has sent, if its NIC has had so many.
    pub fn messages_sent(&self, by_nic: u64) -> u64 {
        let Some(chassis) = &self.chassis else { return by_nic };
        let reducing = chassis.aggregator.as_ref().map_or(0, |it| it.members().len() as u64);
        by_nic + chassis.messages_sent + chassis.own_held() + reducing - chassis.messages_forwarded
    }

    pub fn aggregator(&mut self) -> &mut Option<Box<Aggregator>> {
        &mut self.chassis.get_or_insert_default().aggregator
    }

    /// The messages of the ranks at the endpoint `me` that still wait for a reduction, each with its unanswered packets.
    pub fn unreduced(&self, me: EndpointId, network: &Network) -> impl Iterator<Item = (Message, u64)> {
        self.chassis.iter().flat_map(|it| &it.aggregator).flat_map(move |aggregator| {
            aggregator.members().iter().map(move |member| {
                (Message::new(me, me, member.manifest(network), Time::MAX), aggregator.unanswered(member))
            })
        })
    }

    /// When its scale-up port would have sent all its messages one after another.
    pub fn scale_up_booking(&self) -> Time {
        self.chassis.as_ref().map_or(Time::ZERO, |chassis| chassis.sender.booked_until)
    }

    /// The mean and the greatest latency of the measured messages, in picoseconds, if there were any.
    pub fn latencies(&self) -> [Option<u64>; 2] {
        let mean = self.mean_latency.get();
        [mean, mean.map(|_| self.worst_latency.0)]
    }

    /// Whether any of its patterns waits for a message.
    pub fn is_waiting(&self, network: &Network) -> bool {
        self.roles.iter().any(|(entry, role)| network.traffic[entry.index()].is_waiting(role))
    }

    /// Tells the patterns how far they got here.
    pub fn finish_traffic(&self, network: &Network, tallies: &mut Keyed<EntryId, Tally>) {
        for (entry, role) in &self.roles {
            network.traffic[entry.index()].finish(role, tallies.at(*entry));
        }
    }
}

fn role(roles: &mut [(EntryId, AnyState)], entry: EntryId) -> Result<&mut AnyState, Impossible> {
    let place = roles.binary_search_by_key(&entry, |&(entry, _)| entry);
    Ok(&mut roles[place.map_err(|_| impossible!("it has no part in {entry:?}"))?].1)
}
