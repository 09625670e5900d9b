//! Fitting a scenario's `algorithm` to an operation and to the groups that take part.

use std::borrow::Cow;
use std::collections::BTreeMap;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize};
use warpsim_model::{Bytes, Invalid};

use super::layout::{Layout, Runs};
use super::library;
use crate::scenario::text_or_table::text_or_table;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::{Algorithm, Collective, Operation, Spread};

/// A scenario's `algorithm`: one name for all operations, or a name for each of some.
#[derive(Clone, Copy, Default)]
pub struct Named {
    all: Option<Algorithm>,
    each: [Option<Algorithm>; Operation::ALL.len()],
}

impl JsonSchema for Named {
    fn schema_name() -> Cow<'static, str> {
        "Algorithms".into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        let table = generator.subschema_for::<BTreeMap<Operation, Algorithm>>();
        json_schema!({ "anyOf": [generator.subschema_for::<Algorithm>(), table] })
    }
}

impl<'de> Deserialize<'de> for Named {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "a name such as \"ring\", or a table such as { alltoall = \"hierarchical\" }";
        let for_all = |name| Self { all: Some(name), ..Self::default() };
        let for_each = |names: foldhash::HashMap<Operation, Algorithm>| Self {
            all: None,
            each: Operation::ALL.map(|operation| names.get(&operation).copied()),
        };
        text_or_table(deserializer, expected, for_all, for_each)
    }
}

impl Named {
    pub fn of(&self, operation: Operation) -> Option<Algorithm> {
        self.each[operation as usize].or(self.all)
    }

    pub fn is_given(&self) -> bool {
        Operation::ALL.iter().any(|&operation| self.of(operation).is_some())
    }

    /// Refuses a name that its operation lacks, or that needs servers.
    pub fn check(&self, entry: &Blueprint) -> Result<(), Invalid> {
        for (operation, own) in Operation::ALL.into_iter().zip(self.each) {
            own.map_or(Ok(()), |algorithm| require_known(algorithm, operation, entry))?;
            check_servers(self.of(operation), entry)?;
        }
        Ok(())
    }

    /// Reports each name that is for none of the operations and algorithms that the job's collectives have `taken`.
    pub fn ignore_unless_taken(
        &self,
        taken: impl Iterator<Item = (Operation, Algorithm)>,
        entry: &mut Blueprint,
    ) {
        let taken = foldhash::HashSet::from_iter(taken);
        let each = Operation::ALL.map(Some).into_iter().zip(self.each);
        for (operation, wanted) in each.chain([(None, self.all)]) {
            let Some(wanted) = wanted else { continue };
            let serves = |&(done, by): &(Operation, Algorithm)| {
                operation.is_none_or(|it| it == done)
                    && (by == wanted || in_switches(by) && in_switches(wanted))
            };
            if !taken.iter().any(serves) {
                let key = operation
                    .map_or("algorithm".into(), |it| format!("algorithm.{}", quoted(it)).replace('"', ""));
                entry.ignore(&key, &format!("none of the job's collectives can use {}", quoted(wanted)));
            }
        }
    }
}

fn in_switches(algorithm: Algorithm) -> bool {
    matches!(algorithm, Algorithm::InNetwork | Algorithm::Nvls | Algorithm::NvlsTree)
}

/// The collective by the `wanted` algorithm if that can do it in such a group, and otherwise by the library's.
pub fn preferring(
    wanted: Option<Algorithm>,
    operation: Operation,
    vector: Bytes,
    layout: &Layout,
    entry: &Blueprint,
) -> Collective {
    let named = wanted.and_then(|wanted| fitted(wanted, operation, layout, entry));
    let chosen = |seated: Option<Runs>| {
        let runs = seated.unwrap_or(layout.runs);
        // Without a scale-up switch, a server's endpoints gain nothing by going to each other first.
        let is_flat = named == Some(Algorithm::InNetwork) && entry.servers().scale_up.is_none();
        let per_server = if is_flat { runs.per_endpoint } else { runs.per_server };
        let spread = Spread { is_seated: seated.is_some(), per_server, ..layout.spread };
        let (algorithm, ranks) = (operation.algorithms()[0], layout.ranks);
        library::choose(
            Collective { operation, algorithm, protocol: None, vector, ranks, spread },
            named,
            entry,
        )
    };
    // A box has an order of its own.
    let seated = layout.seated.filter(|_| library::seats(operation, named, entry));
    Some(chosen(seated)).filter(|it| it.algorithm != Algorithm::Axes).unwrap_or_else(|| chosen(None))
}

/// What a name stands for in such a group, if anything.
fn fitted(wanted: Algorithm, operation: Operation, layout: &Layout, entry: &Blueprint) -> Option<Algorithm> {
    let (switch, is_one_server) = (entry.servers().scale_up, layout.spread.per_server == layout.ranks);
    let in_switch = switch.is_some_and(|it| it.reduces).then_some(match is_one_server {
        true => Algorithm::Nvls,
        false => Algorithm::NvlsTree,
    });
    let algorithm = match wanted {
        // Such a group sends nothing to the fabric's switches.
        Algorithm::InNetwork if is_one_server && switch.is_some() => in_switch?,
        Algorithm::Nvls | Algorithm::NvlsTree => in_switch?,
        Algorithm::Axes if layout.spread.axes.lanes() == 0 => return None,
        _ => wanted,
    };
    (operation.algorithms().contains(&algorithm) && algorithm.suits(layout.ranks)).then_some(algorithm)
}

fn require_known(algorithm: Algorithm, operation: Operation, entry: &Blueprint) -> Result<(), Invalid> {
    let known = operation.algorithms();
    if known.contains(&algorithm) {
        return Ok(());
    }
    let problem = format!("{} is not an algorithm for {}", quoted(algorithm), quoted(operation));
    let fix = format!("use one of {}", Vec::from_iter(known.iter().map(quoted)).join(", "));
    Err(entry.keys.invalid("algorithm", problem, fix))
}

/// Refuses an algorithm that the operation lacks, or that does not suit such groups.
pub fn check(
    algorithm: Algorithm,
    operation: Operation,
    layout: &Layout,
    entry: &Blueprint,
) -> Result<(), Invalid> {
    require_known(algorithm, operation, entry)?;
    let ranks = layout.ranks;
    if !algorithm.suits(ranks) {
        let problem = format!("a group of {ranks} can't be halved down to one");
        let fix = format!(
            "use a power of two, such as {}, or the {} algorithm",
            (1 << ranks.trailing_zeros()).max(2),
            quoted(operation.algorithms()[0])
        );
        return Err(entry.keys.invalid("group_size", problem, fix));
    }
    // Groups that no switch can serve take their default in place of `in-network`.
    if algorithm == Algorithm::InNetwork || fitted(algorithm, operation, layout, entry).is_some() {
        return Ok(());
    }
    let (problem, fix) = match algorithm {
        Algorithm::Axes => (
            "needs groups that each fill the same box, in up to four dimensions",
            "use a torus, mesh or HyperX with one endpoint at each router, or another algorithm",
        ),
        _ => (
            "needs a scale-up switch that can reduce",
            "set `servers.scale_up.reduction = true`, or use another algorithm",
        ),
    };
    Err(entry.keys.invalid("algorithm", format!("{} {problem}", quoted(algorithm)), fix))
}

fn check_servers(algorithm: Option<Algorithm>, entry: &Blueprint) -> Result<(), Invalid> {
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
