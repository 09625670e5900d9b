//! Finding out where in a block its work lies, and who sends it that work, so that hosts can be given better shares.
//!
//! Events pay nothing for this. Now and then a block that has just read its mail looks at those that are due in the turn.

use warpsim_model::{LpId, Model, mix};

use super::survey::Survey;
use super::{Block, Turn};
use crate::Traffic;
use crate::panics::hook;

/// Between two surveys a block does this much work for each event that was pending, and for a few more. The first ones
/// come sooner.
const WORK_FOR_AN_EVENT: u64 = 64;
const FEW_EVENTS: u64 = 64;
/// So many events are traced to their senders.
const TRACED: u64 = 128;

impl<M: Model> Turn<'_, M> {
    /// Surveys the block, if it is time to. It must have read its mail.
    #[inline]
    pub fn survey_if_due(&mut self) {
        if self.block.survey.countdown == 0 && self.plan.has_advanced && self.plan.routes.links() > 0 {
            self.survey();
        }
    }

    #[cold]
    fn survey(&mut self) {
        let horizon = self.plan.horizon;
        let Block { survey, calendar, ids, last_cost, .. } = self.block;
        let mut due = calendar.events();
        survey.count = survey.count.saturating_add(1);
        survey.countdown =
            (due.len() as u64 + FEW_EVENTS) * WORK_FOR_AN_EVENT.min(4_u64.saturating_pow(survey.count));
        due.retain(|event| event.key < horizon.max(self.plan.mode.ahead().limit));
        if due.is_empty() {
            return;
        }
        let (lookaheads, mut counts) = (&self.setup.lookaheads, vec![0; ids.len()]);
        due.iter().for_each(|event| counts[(event.to.0 - ids.start) as usize] += 1);
        survey.segments.clear();
        let mut rest = &counts[..];
        while !rest.is_empty() {
            let first = ids.end - rest.len() as u32;
            let lps = lookaheads.end_of_segment(LpId(first)).min(ids.end) - first;
            survey.segments.push((lps, rest[..lps as usize].iter().sum()));
            rest = &rest[lps as usize..];
        }
        let trace = |draw| {
            let event = &due[(mix(due[0].key.time().0 ^ draw) % due.len() as u64) as usize];
            [hook("`far_end`", || event.key.sender(self.model)), event.to]
        };
        let crosses =
            |&[from, to]: &[LpId; 2]| lookaheads.end_of_segment(from) != lookaheads.end_of_segment(to);
        survey.sample = (0..TRACED).map(trace).filter(crosses).collect();
        // A long turn also has the events that are sent while it lasts.
        let span = self.plan.horizon.time().saturating_sub(self.plan.base);
        let lookaheads = (span.0 as f64 / self.worker.lookaheads[0].0 as f64).max(1.0);
        let share_due = (lookaheads * due.len() as f64 / *last_cost as f64).min(1.0);
        survey.crossing = share_due * survey.sample.len() as f64 / TRACED as f64;
    }
}

impl<M: Model> Block<M> {
    /// Takes out its work since this was last asked, times `scale`. That of each segment is added to `stretches`, with
    /// its number of LPs.
    pub fn take_load(&mut self, scale: f64, stretches: &mut Vec<(u32, u32)>) -> Traffic {
        let (load, Survey { segments, sample, crossing, .. }) =
            (std::mem::take(&mut self.load) as f64 * scale, &mut self.survey);
        let whole = [(self.ids.len() as u32, 1)];
        let segments = if segments.is_empty() { &whole } else { &segments[..] };
        let each = load / segments.iter().map(|&(_, events)| f64::from(events)).sum::<f64>();
        stretches.extend(segments.iter().map(|&(lps, events)| (lps, (f64::from(events) * each) as u32)));
        // Only the first few may be used, and the next reading should tell of others.
        let turn = mix(load.to_bits()) as usize % sample.len().max(1);
        sample.rotate_left(turn);
        Traffic { events: (load * *crossing) as u64, sample: sample.clone() }
    }
}
