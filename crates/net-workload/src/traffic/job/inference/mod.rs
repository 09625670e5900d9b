//! Serving requests with a transformer. `docs/inference.md` describes it.
//!
//! It is a job whose [passes] are not known beforehand: a [scheduler] makes them up as [requests] come.

mod caches;
mod instances;
mod keys;
mod passes;
mod requests;
mod scheduler;

use serde::{Deserialize, Serialize};
use serde_json::json;
use warpsim_model::{Bytes, Impossible, Portable, Random, Summary, Warning};

use self::passes::{Batch, CACHE_TAGS, Passes};
use self::scheduler::{FIRST_TOKEN, LATER_TOKEN, Limits, Notice, Queues, Scheduler};
use super::Job;
use super::pattern::Ranks;
use crate::ids::EndpointId;
use crate::latency_figures::{distribution, spread};
use crate::layout::servers::Servers;
use crate::traffic::collectives::outline::{Gathering, Outline};
use crate::traffic::{Conclusion, Host, Pattern, Tally, Totals, Volume, Workload};

pub const ABOUT: &str = "A transformer serves requests, which are batched as they come.";

/// The number of the tally's sum of answered requests, and of its maximum that has the time of the last.
const ANSWERED: u8 = 0;

pub struct Inference {
    job: Job<Passes>,
    limits: Limits,
    events_in_servers: f64,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Server {
    ranks: Ranks<Vec<Batch>>,
    queues: Queues,
}

impl Inference {
    fn scheduler<'a>(&'a self, rank: u32, queues: &'a mut Queues, host: &'a mut dyn Host) -> Scheduler<'a> {
        Scheduler {
            passes: &self.job.program,
            members: &self.job.members,
            limits: self.limits,
            rank,
            queues,
            host,
        }
    }

    fn go_on(
        &self,
        Server { ranks: Ranks { first: rank, .. }, queues }: &mut Server,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        while self.scheduler(rank.number(), queues, host).turn_over(rank.progress_mut()) {
            self.job.turn(rank, host).start_ready_tasks()?;
        }
        Ok(())
    }
}

impl Pattern for Inference {
    type State = Server;

    fn start(&self, host: &mut dyn Host) -> Option<Server> {
        let ranks = self.job.start(host)?;
        let mut queues = Queues::new(ranks.first.progress().len());
        self.scheduler(ranks.first.number(), &mut queues, host).start();
        Some(Server { ranks, queues })
    }

    fn on_timer(&self, server: &mut Server, tag: u32, host: &mut dyn Host) -> Result<(), Impossible> {
        match Notice::from_tag(tag) {
            Some(notice) => {
                let rank = &mut server.ranks.first;
                self.scheduler(rank.number(), &mut server.queues, host).hear(notice, rank.progress_mut())?
            }
            None => self.job.turn(&mut server.ranks.first, host).on_timer(tag)?,
        }
        self.go_on(server, host)
    }

    fn on_message(
        &self,
        server: &mut Server,
        source: EndpointId,
        tag: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        if let Some(request) = tag.checked_sub(CACHE_TAGS) {
            return self.on_timer(server, Notice::Cached(request).tag(), host);
        }
        self.job.turn(&mut server.ranks.first, host).on_message(source, tag)?;
        self.go_on(server, host)
    }

    fn is_waiting(&self, server: &Server) -> bool {
        self.job.is_waiting(&server.ranks)
    }

    fn finish(&self, server: &Server, tally: &mut Tally) {
        *tally.sums.at(ANSWERED) += server.queues.answered;
        tally.maxima.at(ANSWERED).record(server.queues.latest.0);
    }
}

impl Workload for Inference {
    fn volume(&self) -> Volume {
        self.job.volume()
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(EndpointId, EndpointId)> {
        self.job.sample_flow(random)
    }

    fn events_in_servers(&self) -> f64 {
        self.events_in_servers
    }

    fn requests(&self) -> Option<u64> {
        Some(self.job.program.requests.len() as u64)
    }

    fn outline<'a>(&'a self, gathering: Gathering, servers: &'a Servers) -> Option<Box<dyn Outline + 'a>> {
        self.job.outline(gathering, servers)
    }

    fn footprint(&self) -> Bytes {
        self.job.footprint()
    }

    fn warnings(&self) -> Vec<Warning> {
        self.job.warnings()
    }

    fn gpus(&self) -> Vec<EndpointId> {
        self.job.gpus()
    }

    fn describe(&self) -> Vec<String> {
        self.job.describe()
    }

    fn has_timeline(&self) -> bool {
        true
    }

    fn conclude(&self, totals: &Totals) -> Option<Conclusion> {
        let (requests, label) = (&self.job.program.requests, &self.job.label);
        let unanswered = requests.len() as u64 - totals.sums.get(&ANSWERED).copied().unwrap_or(0);
        let ends = requests.first().zip(totals.maxima.get(&ANSWERED)).filter(|_| unanswered == 0);
        let seconds = ends.map(|(first, last)| (last - first.arrival.0) as f64 / 1e12);
        let tokens = requests.iter().map(|request| f64::from(request.output)).sum();
        let [rate, token_rate] =
            [requests.len() as f64, tokens].map(|all| seconds.map(|seconds| all / seconds));
        let [first, later] =
            [FIRST_TOKEN, LATER_TOKEN].map(|it| totals.distributions.get(&it).cloned().unwrap_or_default());
        let json = json!({
            "ranks": self.job.program.instances.ranks(),
            "requests": requests.len(),
            "unanswered_requests": unanswered,
            "requests_per_second": rate,
            "tokens_per_second": token_rate,
            "time_to_first_token_ps": distribution(&first),
            "time_per_token_ps": distribution(&later),
        });
        let mut text = format!(
            "first token      {} ({label})\nlater tokens     {} ({label})",
            spread(&first),
            spread(&later)
        );
        if let Some((rate, token_rate)) = rate.zip(token_rate) {
            text +=
                &format!("\nthroughput       {token_rate:.0} tokens/s, in {rate:.2} requests/s ({label})");
        } else if unanswered > 0 {
            text += &format!(
                "\nUNFINISHED: {unanswered} of the {} requests of {label} wait for ever",
                requests.len()
            );
        }
        let summary = Summary { json: json.as_object()?.clone().into_iter().collect(), text };
        Some(Conclusion { summary, is_stuck: unanswered > 0 })
    }
}
