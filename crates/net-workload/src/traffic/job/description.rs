//! What `warpsim check` says of a job's collectives.

use std::collections::BTreeMap;

use warpsim_model::Bytes;

use super::choice::quoted;
use super::program::{Program, Task};

/// A line for each operation, algorithm and size of group.
pub fn algorithms(program: &impl Program) -> Vec<String> {
    let mut found = BTreeMap::new();
    for (_, task) in program.communications() {
        let Task::Collective { collective: it, .. } = task else { continue };
        let (_, [least, most]) = found
            .entry((it.operation as u8, it.ranks, it.algorithm as u8, it.protocol.map(|it| it as u8)))
            .or_insert((it, [Bytes::MAX, Bytes::ZERO]));
        (*least, *most) = (it.vector.min(*least), it.vector.max(*most));
    }
    let lines = found.into_values().map(|(it, [least, most])| {
        let sizes = if least == most { format!("{most:.4}") } else { format!("{least:.4} to {most:.4}") };
        let operation = quoted(it.operation).replace('"', "");
        let protocol = it.protocol.map_or(String::new(), |it| format!(" and {}", quoted(it)));
        format!("{operation} of {sizes} among {} ranks, by {}{protocol}", it.ranks, quoted(it.algorithm))
    });
    lines.collect()
}
