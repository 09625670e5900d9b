//! The end of a run: each host's ledgers go to the leader, which publishes, and spreads the files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::task::JoinSet;
use warpsim_engine::Diagnostic;
use warpsim_recovery::{HostId, Input, PieceLocation, PieceRange, Plan, Trouble};
use warpsim_rows::Sorter;
use warpsim_runtime::{Effort, Ending, Usage};

use crate::bulk::{self, Request};
use crate::context::{Context, Event, offload};
use crate::{Error, Item, Publication, Tidings, rows};

/// Writes the files of an outcome into the run's folder.
pub type Publisher = dyn Fn(Outcome, Tally) -> Result<(), String> + Send + Sync;

/// How the workers ended.
pub enum Outcome {
    /// With the last real event. These are the rows of the tables, and the [`Tally`] has the ledgers.
    Ended(Sorter),
    /// With a real bug.
    Halted(Diagnostic),
    /// At the time that they were to stop at.
    Reached,
}

/// What the last epoch's hosts did and used, in all their epochs.
#[derive(Default)]
pub struct Tally {
    /// What their workers left. Its processor time includes the hosts' own.
    pub ending: Ending,
    /// When the first host started, of all that these have heard of.
    pub launch: Option<Instant>,
    /// How many hosts there were.
    pub hosts: usize,
    /// And how many workers.
    pub workers: usize,
    /// The checkpoints that the publishing host has seen settled.
    pub checkpoints: u64,
    /// How many times the run had to go back.
    pub recoveries: u64,
    /// How many times work was moved, with no failure.
    pub moves: u64,
    /// The hosts that were relieved of work at the end, for being slow.
    pub relieved: Vec<HostId>,
    /// What each host has sent since it started: bytes, and messages.
    pub traffic: Vec<(HostId, u64, u64)>,
}

/// What one host's workers have left.
#[derive(Serialize, Deserialize)]
pub(crate) struct Harvest {
    ending: Ending,
    /// What its workers did in earlier epochs.
    earlier: Effort,
    diagnostic: Option<Diagnostic>,
    traffic: (u64, u64),
    /// The pieces that it has stored in this epoch.
    pieces: PieceRange,
    /// The rows that its workers still held, packed.
    last_rows: Option<ByteBuf>,
}

impl Harvest {
    pub async fn new(
        context: &Context,
        mut ending: Ending,
        diagnostic: Option<Diagnostic>,
        pieces: PieceRange,
    ) -> Self {
        let last_rows = match std::mem::take(&mut ending.rows) {
            rows if rows.cell_count() == 0 => None,
            rows => Some(rows::pack(context, rows).await.into()),
        };
        ending.usage.cpu += Usage::own().cpu + Usage::of_past_children();
        Self {
            ending,
            earlier: context.career.record().effort,
            diagnostic,
            traffic: context.network.as_ref().map_or((0, 0), |network| network.sent()),
            pieces,
            last_rows,
        }
    }

    pub async fn deliver(self, context: Arc<Context>, plan: Arc<Plan>) -> Result<(), Trouble> {
        if plan.leader == context.me {
            context.raise(Event::Harvest(plan.round, context.me, Box::new(self)));
            return Ok(());
        }
        let cargo = postcard::to_stdvec(&self).expect("it is plain data");
        bulk::ask(&context, plan.leader, Request::Harvest(plan.round), &cargo).await.map(drop)
    }
}

/// The leader's harvests of one epoch.
pub(crate) struct Barn {
    pub plan: Arc<Plan>,
    /// Earlier epochs processed at least so many events, though a host that is now relieved can't tell its part.
    kept_events: u64,
    harvests: BTreeMap<HostId, Harvest>,
    /// The task that collects the rows, which ends with the epoch, since a host that it waits for may be lost.
    gathering: JoinSet<()>,
}

impl Barn {
    pub fn new(plan: Arc<Plan>, kept_events: u64) -> Self {
        Self { plan, kept_events, harvests: BTreeMap::new(), gathering: JoinSet::new() }
    }

    pub fn bring_in(&mut self, host: HostId, harvest: Harvest) {
        self.harvests.insert(host, harvest);
    }

    /// Whether every host has delivered, and the workers did not merely stop at a checkpoint.
    pub fn holds_an_ending(&self) -> bool {
        let is_final = |harvest: &Harvest| harvest.diagnostic.is_some() || !harvest.ending.ledgers.is_empty();
        self.harvests.len() == self.plan.crews().count() && self.harvests.values().any(is_final)
    }

    /// The real bug that the workers have met, if any.
    pub fn diagnostic(&self) -> Option<Diagnostic> {
        self.harvests.values().find_map(|harvest| harvest.diagnostic.clone())
    }

    /// Starts to collect all the rows of a run that has ended well. If some are lost, the epoch fails.
    pub fn gather_rows(&mut self, context: Arc<Context>) {
        let (mut locations, mut last_rows) = (self.plan.inherited_rows().to_vec(), Vec::new());
        for (&host, harvest) in &mut self.harvests {
            let (holders, is_in_store) =
                (rows::first_holders(&context, &self.plan, host), context.shared.is_some());
            locations.push(PieceLocation { pieces: harvest.pieces, holders, is_in_store });
            last_rows.extend(harvest.last_rows.take());
        }
        let round = self.plan.round;
        self.gathering.spawn(async move {
            match rows::gather(&context, &locations, last_rows).await {
                Ok(sorter) => context.raise(Event::Gathered(round, sorter)),
                Err(trouble) => context.tell(Input::Trouble(round, trouble)),
            }
        });
    }

    /// Takes the harvests out, and adds them up.
    pub fn tally(&mut self, checkpoints: u64, launch: Option<Instant>) -> Tally {
        let mut tally = Tally {
            hosts: self.plan.crews().count(),
            workers: self.plan.members.iter().map(|share| share.workers as usize).sum(),
            recoveries: self.plan.recoveries.into(),
            moves: self.plan.moves.into(),
            relieved: self.plan.relieved.clone(),
            checkpoints,
            launch,
            ..Tally::default()
        };
        let mut before = Effort::default();
        for (host, harvest) in std::mem::take(&mut self.harvests) {
            let Harvest { ending, earlier, traffic: (bytes, messages), .. } = harvest;
            tally.ending.merge(ending);
            before.merge(earlier);
            tally.traffic.push((host, bytes, messages));
        }
        before.activity.processed = before.activity.processed.max(self.kept_events);
        tally.ending.effort.append(before);
        tally
    }
}

/// Publishes here, and spreads the files.
pub(crate) async fn publish(
    context: Arc<Context>,
    plan: Arc<Plan>,
    write: impl FnOnce() -> Result<(), String> + Send + 'static,
) {
    let (out, is_alone) = (context.settings.out.clone(), context.network.is_none());
    let files = offload(move || {
        write()?;
        if is_alone {
            Ok(Publication::default())
        } else {
            Publication::read(&out).map_err(|error| error.to_string())
        }
    });
    let files = match files.await {
        Ok(files) => files,
        Err(why) => return context.raise(Event::Fatal(Error::Other(why))),
    };
    let tidings = Tidings::new(context.me, &files);
    context.raise(Event::Show(Item::Files(files)));
    tidings.spread(&context, &plan).await;
}
