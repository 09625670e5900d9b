//! The innermost loop for switches, which the model fills in with its [hop](Model::hop).

use warpsim_model::kernel::{self, Narrow};
use warpsim_model::{Header, Hops, Impossible, Model, Wires};

use super::run::Run;
use crate::current_event::CurrentEvent;

/// The next ticket, and those after it whose ranks are below `end`. A model that has hops leaves a verdict.
pub(super) struct Streak<'a, 'run, M: Model> {
    pub run: &'a mut Run<'run, M>,
    pub end: u32,
    pub verdict: &'a mut Option<Result<(), Impossible>>,
}

impl<M: Model> Hops<M> for Streak<'_, '_, M> {
    #[inline(never)]
    fn each(self, hop: impl Fn(&mut M::Lp, u16, &Header, &mut Wires<M>) -> bool) {
        let Self { run, end, verdict } = self;
        let (tickets, first) = (run.tickets, run.in_hand);
        let note_event = CurrentEvent::installed().marker();
        // A hop is too short to name, so one that never ends is blamed on the event before it, or on this one.
        note_event(
            run.order.key_at(tickets[first].place, run.arrivals, run.events),
            run.receiver(tickets[first].place),
        );
        let length = match end {
            u32::MAX => tickets.len(),
            _ => first + 1 + tickets[first + 1..].partition_point(|ticket| ticket.rank < end),
        };
        // The count is kept only in memory, since the hop needs every register.
        while let Some(ticket) = tickets[..length].get(run.in_hand) {
            if run.is_cold {
                std::hint::cold_path();
                run.fetch_for_hops();
            }
            let has_hopped = match run.arrivals.get(ticket.place as usize) {
                Some(arrival) => {
                    let address = arrival.address();
                    let switch =
                        &mut run.lps[address.to().0.wrapping_sub(run.block.start) as usize].process.state;
                    let wires = &mut kernel::wires(arrival.key(run.order.base), run.call.effects);
                    hop(switch, address.port(), &arrival.header, wires)
                }
                None => {
                    std::hint::cold_path();
                    false
                }
            };
            if !has_hopped {
                std::hint::cold_path();
                if let Err(reason) = run.handle_out_of_line(tickets[run.in_hand].place, &note_event) {
                    return *verdict = Some(Err(reason));
                }
            }
            if run.call.effects.quantum.needs_attention {
                std::hint::cold_path();
                return *verdict = Some(Ok(()));
            }
            run.in_hand += 1;
        }
        run.in_hand -= 1;
        *verdict = Some(Ok(()));
    }
}
