//! The loops that run a quantum's [leaders](crate::block::lineup), one likeness after another.

use warpsim_model::kernel::Narrow;
use warpsim_model::{Event, FastPaths, Impossible, LpId, Model, prefetch_at};

use super::run::{Run, Running};
use crate::current_event::CurrentEvent;
use crate::fetch::anticipate;
use crate::panics::hook;

/// How many leaders ahead to fetch an LP, and what it points to.
const FAR: usize = 14;
const NEAR: usize = 5;

impl<M: Model> Run<'_, M> {
    /// Runs those that are left. It ends early at a failure.
    #[inline(always)]
    pub fn run_leaders(&mut self) -> Result<(), Impossible> {
        if self.is_cold {
            self.run_kind::<true, true>()?;
            self.run_kind::<false, true>()
        } else {
            self.run_kind::<true, false>()?;
            self.run_kind::<false, false>()
        }
    }

    #[inline(never)]
    fn run_kind<const ARE_PACKETS: bool, const IS_COLD: bool>(&mut self) -> Result<(), Impossible> {
        let (note_event, kind) = (CurrentEvent::installed().marker(), usize::from(!ARE_PACKETS));
        if IS_COLD {
            self.leaders[kind].iter().take(FAR).for_each(|&place| self.fetch_far::<ARE_PACKETS>(place));
        }
        while let &[place, ref rest @ ..] = self.leaders[kind] {
            (self.leaders[kind], self.running) = (rest, Running::At(place));
            if IS_COLD {
                rest.get(FAR - 1).inspect(|&&far| self.fetch_far::<ARE_PACKETS>(far));
                rest.get(NEAR - 1).inspect(|&&near| self.fetch_near::<ARE_PACKETS>(near));
            }
            match ARE_PACKETS {
                true => self.handle_packet(&self.arrivals[place as usize], &note_event)?,
                false => self.handle_envelope(place, &note_event)?,
            }
            self.attend()?;
        }
        Ok(())
    }

    #[inline(always)]
    fn fetch_far<const IS_PACKET: bool>(&self, place: u32) {
        self.with_event::<IS_PACKET>(
            place,
            #[inline(always)]
            |to, event| {
                let Some(lp) = self.lps.get(to.0.wrapping_sub(self.block.start) as usize) else { return };
                prefetch_at(lp);
                hook(
                    "`fetch_for`",
                    #[inline(always)]
                    || self.call.model.fast_paths().fetch_for(&lp.process.state, event),
                );
            },
        );
    }

    #[inline(always)]
    fn fetch_near<const IS_PACKET: bool>(&self, place: u32) {
        self.with_event::<IS_PACKET>(
            place,
            #[inline(always)]
            |to, event| anticipate(self.call.model, (to, event), self.lps, self.block.start),
        );
    }

    #[inline(always)]
    fn with_event<const IS_PACKET: bool>(&self, place: u32, look: impl FnOnce(LpId, &M::Event)) {
        if !IS_PACKET {
            let envelope = &self.events[place as usize - self.arrivals.len()];
            look(envelope.to, &envelope.event);
        } else if let arrival = &self.arrivals[place as usize]
            && let Some(event) = &M::Event::from_packet(arrival.address().port(), &arrival.header)
        {
            look(arrival.address().to(), event);
        }
    }
}
