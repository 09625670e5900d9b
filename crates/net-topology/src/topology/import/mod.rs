//! Reads a graph from a file. `docs/importing.md` says what each format means.
//!
//! To add a format, write a file that tells a [`Builder`] of its nodes and links, and list it in [`Format`].

mod anynet;
mod attributed;
mod builder;
mod dot;
mod edge_list;
mod fields;
mod graphml;
mod htsim;
mod ibnetdiscover;
mod ns3;
mod options;
mod rating;
mod spellings;
mod wiring;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Time};

use self::builder::Builder;
pub use self::options::{BothWays, Options};
pub use self::rating::Rating;
pub use self::wiring::Wiring;
use super::blueprint::KEYS;
use crate::text_file;

#[derive(Clone, Copy, PartialEq, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// An edge list: a table with a link in each row.
    Csv,
    /// BookSim's `anynet`.
    Anynet,
    /// The output of `ibnetdiscover`, or an `ibsim` net file.
    Ibnetdiscover,
    /// The topology of ns-3's RDMA simulators, such as HPCC's and SimAI's.
    Ns3,
    /// Graphviz's DOT.
    Dot,
    /// GraphML.
    Graphml,
    /// The tiers of a fat tree, in htsim's `.topo`.
    Htsim,
}

impl Format {
    /// The one that a file begins like. Its name would not tell, since `.topo`, `.net` and `.txt` are used for several.
    pub fn of_text(text: &str) -> Self {
        let first = text_file::lines(text).next().map_or("", |(_, line)| line);
        let formats = [
            (Self::Graphml, first.starts_with('<')),
            (Self::Dot, dot::begins(text)),
            (Self::Anynet, anynet::begins(first)),
            (Self::Htsim, htsim::begins(first)),
            (Self::Ns3, ns3::begins(first, text)),
            (Self::Ibnetdiscover, ibnetdiscover::begins(text)),
        ];
        formats.into_iter().find(|&(_, fits)| fits).map_or(Self::Csv, |(format, _)| format)
    }

    /// Whether its nodes may have any names, which need not say what they are.
    pub fn has_free_names(self) -> bool {
        matches!(self, Self::Csv | Self::Dot | Self::Graphml)
    }

    pub fn read(self, path: &str, text: &str, cycle: Time, options: Options) -> Result<Wiring, Invalid> {
        let builder: Builder = match self {
            Self::Csv => edge_list::parse(text, options),
            Self::Anynet => anynet::parse(text, cycle),
            Self::Ibnetdiscover => ibnetdiscover::parse(text),
            Self::Ns3 => ns3::parse(text),
            Self::Graphml => graphml::parse(text, options),
            Self::Htsim => htsim::parse(text),
            Self::Dot => dot::parse(text, options),
        }
        .and_then(|mut builder| builder.mirrored.take().map_or(Ok(builder), Err))
        .map_err(|flaw| flaw.blame(KEYS, "file", path))?;
        builder
            .finish()
            .ok_or_else(|| KEYS.invalid("file", format!("{path} names no routers"), edge_list::FORM))
    }
}
