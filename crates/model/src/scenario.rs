//! How a model is built from a scenario file.

use std::borrow::Cow;
use std::fmt;

use schemars::Schema;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_path_to_error::Segment;

use crate::{Bytes, Design, Summary};

/// A model that the command line can run.
pub trait FromScenario: Design {
    /// The scenario's `model` value that selects it.
    const NAME: &'static str;
    /// Raise it whenever a scenario's events or saved state change, so that old checkpoints are refused.
    const VERSION: u32;

    /// The scenario as it is written, less its `model` key. Use plain structs with
    /// `deny_unknown_fields`: errors inside tagged or flattened ones can't be traced to a line.
    type Scenario: DeserializeOwned;

    /// Checks the form of any tables that [`Self::Scenario`] takes as they are written, because their keys depend
    /// on their `kind`. The designer is told of an error as of one that `serde` found.
    fn check_form(_scenario: &Self::Scenario) -> Result<(), Malformed> {
        Ok(())
    }

    /// Checks the scenario and builds the model.
    fn build(scenario: Self::Scenario, inputs: &mut dyn Inputs) -> Result<Self, Invalid>;

    /// What `warpsim schema` prints, if anything: usually [`schema_of`](crate::schema_of) the scenario.
    fn schema() -> Option<Schema> {
        None
    }

    /// Its size, a line for each fact, for `warpsim check`.
    fn describe(&self) -> Vec<String>;

    /// The parts that the design is built from, for `warpsim check --json`.
    fn inventory(&self) -> Option<serde_json::Value> {
        None
    }

    /// A result that has all its figures, with any values, so that a mistyped `sweep --by` is found before any run.
    fn blank_result(&self) -> Option<serde_json::Value> {
        None
    }

    /// What can be proved of the design without running it: keys for `warpsim check --json`, and lines for `warpsim check`.
    /// Nothing else asks for it, so it may take seconds.
    fn verdicts(&self) -> Summary {
        Summary::default()
    }

    /// Those of its result's warnings that are known without running it.
    fn warnings(&self) -> Vec<Warning> {
        Vec::new()
    }

    /// About how much memory all the LPs and their events need, and the key that most decides it.
    fn footprint(&self) -> (Bytes, &'static str);

    /// What could make a run take over twice its [footprint](Self::footprint), and can't be known before it.
    fn footprint_caveats(&self) -> Vec<String> {
        Vec::new()
    }
}

/// Immutable bytes that are cheap to clone and to slice, and that other processes may share.
pub type SharedBytes = bytes::Bytes;

/// A file's text, in pieces that each end where a line does.
pub type TextPieces<'a> = Box<dyn Iterator<Item = std::io::Result<Cow<'a, str>>> + 'a>;

/// A model's surroundings while it is built.
pub trait Inputs {
    /// Reads a text file that the scenario names. It becomes part of the scenario's identity.
    fn read(&mut self, path: &str) -> std::io::Result<String>;

    /// The same, but without a copy of the text if that can be avoided. It is for large files.
    fn read_in_place(&mut self, path: &str) -> std::io::Result<Cow<'_, str>> {
        self.read(path).map(Cow::Owned)
    }

    /// The same, for a file that may be too large to hold. It is part of the scenario's identity once its last piece has been taken.
    fn read_in_pieces(&mut self, path: &str) -> std::io::Result<TextPieces<'_>> {
        Ok(Box::new([Ok(self.read_in_place(path)?)].into_iter()))
    }

    /// Reads a file that need not be text. It becomes part of the scenario's identity too.
    fn read_bytes(&mut self, path: &str) -> std::io::Result<Vec<u8>> {
        self.read(path).map(String::into_bytes)
    }

    /// Takes what the model has compiled from the large file at `path`, which `key` names, and gives it back.
    /// The host's workers then get it from [`Self::compiled`], and can't [read](Self::read) the file. All share
    /// one copy, and each holds only the pages that it touches.
    fn share_compiled(&mut self, _key: &str, _path: &str, bytes: Vec<u8>) -> SharedBytes {
        bytes.into()
    }

    /// The same for so many bytes that need never be in memory together. `write` may be called more than once.
    fn share_written(
        &mut self,
        key: &str,
        path: &str,
        size: usize,
        write: &dyn Fn(&mut dyn std::io::Write) -> std::io::Result<()>,
    ) -> std::io::Result<SharedBytes> {
        let mut bytes = Vec::with_capacity(size);
        write(&mut bytes).map(|()| self.share_compiled(key, path, bytes))
    }

    /// What has been [shared](Self::share_compiled) for `key` on this host, if anything.
    fn compiled(&mut self, _key: &str) -> std::io::Result<Option<SharedBytes>> {
        Ok(None)
    }

    /// Tells the designer of something that is allowed but probably unwise: before the run, and in its result's warnings.
    fn warn(&mut self, warning: Invalid);

    /// The same, with a [code](Warning::code) of its own in place of `doubtful_value`.
    fn warn_as(&mut self, _code: &'static str, warning: Invalid) {
        self.warn(warning);
    }

    /// Tells the designer that a key which they gave has no effect. `reason` is a clause that can follow
    /// "because". It is not needed for a key whose [description](crate::schema_of) names other kinds.
    fn ignore(&mut self, _key: &str, _reason: &str) {}

    /// The same for a key that most scenarios need. Only a designer who overrides or varies it is told.
    fn ignore_required(&mut self, _key: &str, _reason: &str) {}

    /// Whether this very scenario has been found valid elsewhere, so that costly checks can be left out.
    fn was_validated(&self) -> bool {
        false
    }

    /// In that case, the text of the first warning with this code that was given there.
    fn earlier_warning(&self, _code: &str) -> Option<&str> {
        None
    }

    /// Whether this copy of the model only repeats the calls of a checked run, and has each call's writes undone. Then a
    /// cache that handlers fill is of no use. The built-in model fills its own ahead, or does without.
    #[doc(hidden)]
    fn is_for_witness(&self) -> bool {
        false
    }
}

/// A reason why a result's numbers may not mean what they seem to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Warning {
    /// A fixed name for scripts to test, such as `saturated`.
    pub code: &'static str,
    /// What was found and what to do about it, in whole sentences.
    pub text: String,
}

/// A key that is unknown or missing, or a value of the wrong type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Malformed {
    /// The names and positions that lead to it.
    pub path: Vec<String>,
    /// In `serde`'s words.
    pub message: String,
}

impl Malformed {
    /// What `serde` has found at `path`.
    pub fn new(path: &serde_path_to_error::Path, message: &str) -> Self {
        let part = |segment: &Segment| match segment {
            Segment::Seq { index } => Some(index.to_string()),
            Segment::Map { key } => Some(key.clone()),
            Segment::Enum { .. } | Segment::Unknown => None,
        };
        Self { path: path.iter().filter_map(part).collect(), message: message.to_owned() }
    }

    /// The same error, as seen from the table or list that has this one at `key`.
    pub fn within(mut self, key: impl ToString) -> Self {
        self.path.insert(0, key.to_string());
        self
    }
}

/// Something wrong with a scenario's value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invalid {
    /// The key at fault, as `--set` spells it: `traffic.0.load`.
    pub key: String,
    /// What is wrong.
    pub problem: String,
    /// What to do about it.
    pub fix: String,
}

impl Invalid {
    /// A problem with `key`, and its fix.
    pub fn new(key: impl Into<String>, problem: impl Into<String>, fix: impl Into<String>) -> Self {
        Self { key: key.into(), problem: problem.into(), fix: fix.into() }
    }
}

impl fmt::Display for Invalid {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}; {}", self.key, self.problem, self.fix)
    }
}

impl std::error::Error for Invalid {}
