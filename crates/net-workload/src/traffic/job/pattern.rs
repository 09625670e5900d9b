//! The traffic pattern that runs any [`Program`].

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Impossible, Portable, Random, Warning};

use super::account::{self, Extent};
use super::description;
use super::groups::Groups;
use super::library::{self, gpu::Gpu};
use super::program::{News, Program};
use super::rank::{NOTICE_TAGS, Rank, Turn};
use super::slices::Slices;
use super::whole::{self, Setting};
use crate::host_costs::HostCosts;
use crate::ids::EndpointId;
use crate::layout::servers::Servers;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::outline::{Gathering, Outline};
use crate::traffic::host::Host;
use crate::traffic::members::Members;
use crate::traffic::pattern::Pattern;
use crate::traffic::slots::LOCAL;
use crate::traffic::tally::{Tally, Totals};
use crate::traffic::volume::Volume;
use crate::traffic::workload::{Conclusion, Length, Partners, Sequencing, Workload};

/// The timeline shows no more of a job's ranks than this, evenly spaced.
const SHOWN_RANKS: u32 = 32;

pub struct Job<P> {
    pub(in crate::traffic) program: P,
    pub(in crate::traffic) members: Members,
    groups: Groups,
    costs: HostCosts,
    library: Option<Gpu>,
    slices: Slices,
    extent: Extent,
    volume: Volume,
    /// Those of the entry's `endpoints` that have no rank.
    idle: u32,
    pub(super) label: String,
}

/// The ranks of one endpoint, by slot.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Ranks<Progress> {
    pub(super) first: Rank<Progress>,
    others: Vec<Rank<Progress>>,
}

impl<Progress> Ranks<Progress> {
    pub(in crate::traffic) fn iter(&self) -> impl Iterator<Item = &Rank<Progress>> {
        std::iter::once(&self.first).chain(&self.others)
    }

    fn at(&mut self, slot: usize) -> &mut Rank<Progress> {
        slot.checked_sub(1).map_or(&mut self.first, |other| &mut self.others[other])
    }
}

impl<P: Program> Job<P> {
    /// The first `ranks` of the entry's endpoints run the program.
    pub fn new(program: P, ranks: u32, iterations: u32, volume: Volume, entry: &Blueprint) -> Self {
        Self {
            groups: Groups::new(&program, entry),
            program,
            members: entry.members.clone(),
            costs: *entry.host_costs(),
            library: library::costs(entry),
            slices: Slices::new(entry.mtu(), entry.has_connections()),
            extent: Extent { start: entry.start, ranks, iterations },
            volume,
            idle: entry.scope.selections[0].count.saturating_sub(ranks),
            label: entry.label(),
        }
    }

    fn ranks_at(&self, endpoint: EndpointId) -> impl Iterator<Item = u32> + use<P> {
        let Extent { ranks, iterations, .. } = self.extent;
        self.members.ranks_at(endpoint).into_iter().filter(move |&rank| rank < ranks && iterations > 0)
    }

    /// Gives a message from a `source`, or else a timer, to the rank that its tag is for.
    fn hand_over(
        &self,
        ranks: &mut Ranks<P::Progress>,
        source: Option<EndpointId>,
        tag: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        let news =
            source.map_or(tag.checked_sub(NOTICE_TAGS).map(News::Notice), |_| Some(News::Message(tag)));
        if let Some(news) = news
            && let Some(slot) = self.program.addressee(news)
        {
            return self.turn(ranks.at(slot as usize), host).on_news(news);
        }
        let (tag, slot) = self.members.slots().split(tag);
        let rank = ranks.at(slot);
        let mut turn = self.turn(rank, host);
        match source {
            Some(source) => {
                self.program.note_arrival(turn.rank.progress_mut(), tag);
                turn.on_message(source, tag)?
            }
            None => turn.on_timer(tag)?,
        }
        if rank.has_finished() && ranks.iter().all(Rank::has_finished) {
            host.start_followers();
        }
        Ok(())
    }

    pub(super) fn turn<'a>(&'a self, rank: &'a mut Rank<P::Progress>, host: &'a mut dyn Host) -> Turn<'a, P> {
        let is_shown = rank.number().is_multiple_of(self.extent.ranks.div_ceil(SHOWN_RANKS));
        let Self { program, members, groups, costs, library, slices, .. } = self;
        program.begin_turn(rank.progress_mut(), host);
        Turn {
            program,
            members,
            groups,
            costs,
            library: library.as_ref(),
            slices: *slices,
            is_shown,
            rank,
            host,
        }
    }
}

impl<P: Program> Pattern for Job<P> {
    type State = Ranks<P::Progress>;

    fn start(&self, host: &mut dyn Host) -> Option<Self::State> {
        let teams = self.program.teams().filter(|_| host.takes_teams());
        let acting = self.ranks_at(host.me()).filter(|&number| teams.is_none_or(|teams| teams.leads(number)));
        let mut ranks = acting.zip(0..).map(|(number, slot)| {
            if let Some(idle) = self.program.idle_time(number) {
                host.set_timer(self.extent.start + idle, slot);
            }
            let mut rank = Rank::new(number, self.program.begin(number));
            if teams.is_some() {
                rank.is_leader = true;
                self.program.lead(rank.progress_mut());
            }
            rank
        });
        Some(Ranks { first: ranks.next()?, others: ranks.collect() })
    }

    fn on_timer(&self, ranks: &mut Self::State, tag: u32, host: &mut dyn Host) -> Result<(), Impossible> {
        self.hand_over(ranks, (tag >= LOCAL).then(|| host.me()), tag % LOCAL, host)
    }

    fn on_message(
        &self,
        ranks: &mut Self::State,
        source: EndpointId,
        tag: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        self.hand_over(ranks, Some(source), tag, host)
    }

    fn on_acknowledged(
        &self,
        ranks: &mut Self::State,
        sequence: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        for rank in std::iter::once(&mut ranks.first).chain(&mut ranks.others) {
            if let Some(transfer) = rank.acknowledge(sequence) {
                return self.turn(rank, host).end_wait(transfer);
            }
        }
        Ok(())
    }

    fn change_length(&self, old: Length, _: EndpointId, ranks: &mut Self::State) -> bool {
        let fewest = old.value.min(self.extent.iterations.into());
        ranks
            .iter()
            .all(|rank| self.program.iterations_done(rank.progress()).is_some_and(|done| done < fewest))
    }

    fn is_waiting(&self, ranks: &Self::State) -> bool {
        !ranks.iter().all(Rank::has_finished)
    }

    fn finish(&self, ranks: &Self::State, tally: &mut Tally) {
        for rank in ranks.iter() {
            let Some(teams) = self.program.teams().filter(|_| rank.is_leader) else {
                rank.account.close(rank.has_finished(), tally);
                self.program.close(rank.progress(), tally);
                continue;
            };
            for member in teams.team(rank.number()) {
                let computed = self.program.close_for(member, rank.progress(), tally).unwrap_or_default();
                rank.account.close_for(computed, member == rank.number(), rank.has_finished(), tally);
            }
        }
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

    fn tells(&self) -> bool {
        self.program.confirms()
    }

    fn sequencing(&self) -> Sequencing {
        Sequencing::Both
    }

    fn finishes_at(&self, endpoint: EndpointId) -> bool {
        self.ranks_at(endpoint).next().is_some()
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

    fn gpus(&self) -> Vec<EndpointId> {
        let has_any = self.program.has_gpus() && self.extent.iterations > 0;
        self.members.iter().take(if has_any { self.extent.ranks as usize } else { 0 }).collect()
    }

    fn describe(&self) -> Vec<String> {
        let ranks = format!("{} ranks, and {} of its endpoints idle", self.extent.ranks, self.idle);
        let lines = [vec![ranks], self.program.describe(), description::algorithms(&self.program)].concat();
        lines.into_iter().map(|line| format!("{}: {line}", self.label)).collect()
    }

    fn has_timeline(&self) -> bool {
        true
    }

    fn outline<'a>(&'a self, gathering: Gathering, servers: &'a Servers) -> Option<Box<dyn Outline + 'a>> {
        let Self { program, members, groups, costs, .. } = self;
        let (library, slices) = (self.library.as_ref(), self.slices);
        Some(whole::outline(gathering, Setting { program, members, groups, costs, library, slices, servers }))
    }

    fn conclude(&self, totals: &Totals) -> Option<Conclusion> {
        let divide = |split: &mut _| self.program.divide(split, totals);
        let (mut summary, iteration) = account::summarise(totals, self.extent, &self.label, divide);
        self.program.add_figures(iteration, &self.label, &mut summary);
        Some(Conclusion { summary, is_stuck: false })
    }
}
