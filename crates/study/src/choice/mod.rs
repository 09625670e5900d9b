//! How a user chooses among a sweep's designs: `--where` in `filter`, `--by` in `merit`, and the other flags.

pub(crate) mod filter;
pub(crate) mod merit;

use std::num::NonZeroUsize;

use clap::Args;
use miette::miette;

use self::filter::Filter;
use self::merit::Merit;
use crate::arguments::Fidelity;
use crate::failure::Failure;
use crate::scenario::Override;

#[derive(Args)]
#[command(next_help_heading = "Choosing")]
pub(crate) struct ChoiceFlags {
    /// Simulate every packet, or only estimate each run, in about a second, as flows
    #[arg(long, value_enum, default_value = "packet")]
    pub fidelity: Fidelity,

    // It lets one grid cross keys that suit each other only in part. It is off since it would hide a slip in one design.
    // Turn it on for a search, and read what it has skipped. See journal/search.md.
    /// Leave out the combinations that are invalid, or whose jobs don't fit a GPU's memory, and say why
    #[arg(long)]
    pub skip_invalid: bool,

    /// Run only the designs whose inventory passes: --where 'inventory.price < 2e7' --where 'inventory.max_radix <= 128'
    #[arg(long = "where", value_name = "CONDITION")]
    pub filters: Vec<Filter>,

    /// Rank the designs by a figure, and mark the Pareto front of price against it. It is the first job's, unless it names
    /// another: --by iteration_time, --by llama.tokens_per_second, --by network.message_latency.p99 [default: none for
    /// packets; for estimates the iteration time, or else the completion time]
    #[arg(long, value_name = "FIGURE")]
    by: Option<String>,

    /// With --fidelity flow: then run the best N designs as packets, and show each estimate's error
    #[arg(long, value_name = "N")]
    pub refine: Option<NonZeroUsize>,

    /// Override a value for those finalists only, to make them cheaper: --refine-set traffic.0.layers=16
    #[arg(long, value_name = "KEY=VALUE", requires = "refine")]
    pub refine_set: Vec<Override>,

    // Off, since it runs nothing; turn it on before a costly sweep. See journal/search.md.
    /// List the runs and their forecast cost, and write nothing. Of estimates, a few are timed
    #[arg(long)]
    pub dry_run: bool,
}

impl ChoiceFlags {
    /// What the designs are ranked by, if they are.
    pub fn merit(&self) -> Option<Merit> {
        self.by.clone().map(Merit::Named).or((self.fidelity == Fidelity::Flow).then_some(Merit::Usual))
    }

    /// `keys` are those that are varied.
    pub fn validate(&self, keys: &[String]) -> Result<(), Failure> {
        if self.refine.is_some() && self.fidelity != Fidelity::Flow {
            let help = "add --fidelity flow, or rank the packets' results with --by";
            return Err(Failure::BadInput(miette!(help = help, "--refine is for a sweep of estimates")));
        }
        match self.refine_set.iter().find(|set| keys.contains(&set.key)) {
            Some(set) => {
                Err(Failure::BadInput(miette!("{} is varied, and is also given in --refine-set", set.key)))
            }
            None => Ok(()),
        }
    }
}
