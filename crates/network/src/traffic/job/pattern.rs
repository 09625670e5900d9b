//! The traffic pattern that runs any [`Program`].

use warpsim_model::{Bytes, Impossible, Random, Warning};

use super::account::{self, Extent};
use super::groups::Groups;
use super::program::Program;
use super::rank::{Rank, Turn};
use crate::host_costs::HostCosts;
use crate::ids::EndpointId;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::host::Host;
use crate::traffic::members::Members;
use crate::traffic::pattern::Pattern;
use crate::traffic::tally::{Tally, Totals};
use crate::traffic::volume::Volume;
use crate::traffic::workload::{Conclusion, Length, Partners, Workload};

/// The timeline shows no more of a job's ranks than this, evenly spaced.
const SHOWN_RANKS: u32 = 32;

pub struct Job<P> {
    pub(super) program: P,
    pub(super) members: Members,
    groups: Groups,
    costs: HostCosts,
    extent: Extent,
    volume: Volume,
    pub(super) label: String,
}

impl<P: Program> Job<P> {
    /// The first `ranks` of the entry's endpoints run the program.
    pub fn new(program: P, ranks: u32, iterations: u32, volume: Volume, entry: &Blueprint) -> Self {
        Self {
            groups: Groups::new(&program, &entry.members, entry.servers()),
            program,
            members: entry.members.clone(),
            costs: *entry.host_costs(),
            extent: Extent { start: entry.start, ranks, iterations },
            volume,
            label: entry.label(),
        }
    }

    pub(super) fn turn<'a>(&'a self, rank: &'a mut Rank<P::Progress>, host: &'a mut dyn Host) -> Turn<'a, P> {
        let is_shown = rank.number().is_multiple_of(self.extent.ranks.div_ceil(SHOWN_RANKS));
        let Self { program, members, groups, costs, .. } = self;
        Turn { program, members, groups, costs, is_shown, rank, host }
    }
}

impl<P: Program> Pattern for Job<P> {
    type State = Rank<P::Progress>;

    fn start(&self, host: &mut dyn Host) -> Option<Self::State> {
        let Extent { start, ranks, iterations } = self.extent;
        let number = self.members.rank_of(host.me()).filter(|&rank| rank < ranks && iterations > 0)?;
        host.set_timer(start, 0);
        Some(Rank::new(number, self.program.begin(number)))
    }

    fn on_timer(&self, rank: &mut Self::State, tag: u32, host: &mut dyn Host) -> Result<(), Impossible> {
        self.turn(rank, host).on_timer(tag)
    }

    fn on_message(
        &self,
        rank: &mut Self::State,
        source: EndpointId,
        tag: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        self.turn(rank, host).on_message(source, tag)
    }

    fn change_length(&self, old: Length, _: EndpointId, rank: &mut Self::State) -> bool {
        let fewest = old.value.min(self.extent.iterations.into());
        self.program.iterations_done(rank.progress()).is_some_and(|done| done < fewest)
    }

    fn is_waiting(&self, rank: &Self::State) -> bool {
        !rank.has_finished()
    }

    fn finish(&self, rank: &Self::State, tally: &mut Tally) {
        rank.account.close(rank.has_finished(), tally);
    }
}

impl<P: Program> Workload for Job<P> {
    fn volume(&self) -> Volume {
        self.volume
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(EndpointId, EndpointId)> {
        self.program.sample_flow(random).map(|(from, to)| (self.members.at(from), self.members.at(to)))
    }

    fn partners(&self) -> Option<Vec<Partners>> {
        Some(self.groups.partners(&self.program, &self.members))
    }

    fn length(&self) -> Option<Length> {
        Some(Length { key: "iterations", value: self.extent.iterations.into() })
    }

    fn footprint(&self) -> Bytes {
        self.program.footprint()
    }

    fn warnings(&self) -> Vec<Warning> {
        self.program.warnings()
    }

    fn has_timeline(&self) -> bool {
        true
    }

    fn conclude(&self, totals: &Totals) -> Option<Conclusion> {
        let (mut summary, iteration) = account::summarise(totals, self.extent, &self.label);
        self.program.add_figures(iteration, &self.label, &mut summary);
        Some(Conclusion { summary, is_stuck: false })
    }
}
