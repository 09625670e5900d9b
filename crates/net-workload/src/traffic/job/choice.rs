//! Fitting a scenario's `algorithm` to an operation and to the groups that take part.

use serde::Serialize;
use warpsim_model::{Bytes, Invalid};

use super::collective::{Algorithm, Collective, Operation, Spread};
use super::layout::Layout;
use super::tuner;
use crate::traffic::blueprint::Blueprint;

/// The collective by the `wanted` algorithm if that can do it in such a group, and otherwise by the default.
pub fn preferring(
    wanted: Option<Algorithm>,
    operation: Operation,
    vector: Bytes,
    layout: &Layout,
    entry: &Blueprint,
) -> Collective {
    let &Layout { ranks, spread, .. } = layout;
    match wanted.filter(|wanted| operation.algorithms().contains(wanted) && wanted.suits(ranks)) {
        // Without a scale-up switch, a server's endpoints gain nothing by going to each other first.
        Some(algorithm @ Algorithm::InNetwork) if entry.servers().scale_up.is_none() => Collective {
            operation,
            algorithm,
            vector,
            ranks,
            spread: Spread { per_server: layout.per_endpoint, ..spread },
        },
        Some(algorithm) => Collective { operation, algorithm, vector, ranks, spread },
        None => tuner::quickest(operation, vector, layout, entry),
    }
}

/// Reports a `wanted` algorithm that is none of those that the job's collectives have `taken`.
pub fn ignore_unless_taken(
    wanted: Option<Algorithm>,
    mut taken: impl Iterator<Item = Algorithm>,
    entry: &mut Blueprint,
) {
    if let Some(wanted) = wanted.filter(|&wanted| !taken.any(|it| it == wanted)) {
        entry.ignore("algorithm", &format!("none of the job's collectives can use {}", quoted(wanted)));
    }
}

/// Refuses an algorithm that the operation lacks, or that does not suit groups of so many ranks.
pub fn check(
    algorithm: Algorithm,
    operation: Operation,
    ranks: u32,
    entry: &Blueprint,
) -> Result<(), Invalid> {
    let known = operation.algorithms();
    if !known.contains(&algorithm) {
        let problem = format!("{} is not an algorithm for {}", quoted(algorithm), quoted(operation));
        let fix = format!("use one of {}", Vec::from_iter(known.iter().map(quoted)).join(", "));
        return Err(entry.keys.invalid("algorithm", problem, fix));
    }
    if !algorithm.suits(ranks) {
        let problem = format!("a group of {ranks} can't be halved down to one");
        let fix = format!(
            "use a power of two, such as {}, or the {} algorithm",
            (1 << ranks.trailing_zeros()).max(2),
            quoted(known[0])
        );
        return Err(entry.keys.invalid("group_size", problem, fix));
    }
    check_servers(Some(algorithm), entry)
}

pub fn check_servers(algorithm: Option<Algorithm>, entry: &Blueprint) -> Result<(), Invalid> {
    if algorithm == Some(Algorithm::Hierarchical)
        && entry.servers().size == 1
        && !entry.members.slots().are_several()
    {
        let problem = "a hierarchical algorithm needs servers of several endpoints";
        return Err(entry.keys.invalid("algorithm", problem, "set `servers.endpoints`, or use another"));
    }
    Ok(())
}

/// As a scenario spells it.
pub fn quoted(word: impl Serialize) -> String {
    serde_json::json!(word).to_string()
}
