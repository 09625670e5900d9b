//! What a scenario says of a trace in any format.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::Bytes;

use super::format::Format;

#[derive(Deserialize, JsonSchema)]
pub struct TraceKeys {
    /// A file in one of the `format`s, relative to the scenario. Rank i is the i-th of `endpoints`.
    pub file: String,
    /// The file's format. Default: the one that its name suggests, or else its first word.
    pub format: Option<Format>,
    /// The unit of the file's times, such as `"us"` or `"2.5ns"`. A connection matrix needs it if a flow starts after
    /// time 0. Default: `"ns"` for GOAL and SimAI; `"s"` for ns-3; for CSV the unit in its heading, or `"ps"` if it has no heading, title or comment.
    pub time_unit: Option<String>,
    /// What a size of 1 stands for in a CSV list of messages. Default: the unit in its heading, or `"1B"` if it has no title or comment.
    pub size_unit: Option<Bytes>,
    /// How many endpoints each rank of a GOAL schedule has. Its `nic` n is then number rank × `nics` + n of `endpoints`, and
    /// higher nics share those in turn. Default: `1`, with a warning if the file has more.
    pub nics: Option<u64>,
    /// A GOAL send of up to this size finishes at once, and a larger one only when a receive has taken its message.
    /// Default: `"65535B"`.
    pub eager_limit: Option<Bytes>,
}

impl TraceKeys {
    /// The format, unless only the file's text can tell.
    pub fn format(&self) -> Option<Format> {
        self.format.or(Format::of_name(&self.file))
    }
}
