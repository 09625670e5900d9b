//! From a scenario's file and overrides to a model, and to a [`Job`] that builds it again elsewhere.

mod advice;
mod blame;
mod keys;
mod overrides;
mod reference;
pub(crate) mod schema;
mod screening;

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use blame::Document;
use indicatif::HumanBytes;
pub(crate) use overrides::Override;
use serde_json::Value;
use warpsim_model::{Bytes, FromScenario, Inputs, Invalid, Schema};
use warpsim_runtime::{Job, Simulation};

use crate::arguments::Source;
use crate::failure::{Failure, While};

/// A model that scenarios can name.
#[derive(Clone, Copy)]
pub struct ModelKind {
    name: &'static str,
    version: u32,
    build: fn(toml::Table, &mut dyn Inputs) -> Result<Built, Invalid>,
    /// Null if the model offers none.
    schema: fn() -> Value,
}

struct Built {
    simulation: Arc<dyn Simulation>,
    description: Vec<String>,
    footprint: (Bytes, &'static str),
}

impl ModelKind {
    /// The entry for `M`.
    pub fn of<M: FromScenario>() -> Self {
        let build = |table: toml::Table, inputs: &mut dyn Inputs| {
            let given = serde_path_to_error::deserialize(table);
            let model =
                M::build(given.map_err(|error| advice::from_serde(error, &schema_of::<M>()))?, inputs)?;
            Ok(Built {
                description: model.describe(),
                footprint: model.footprint(),
                simulation: Arc::new(model),
            })
        };
        Self { name: M::NAME, version: M::VERSION, build, schema: schema_of::<M> }
    }

    /// Sets other models' keys aside, and refuses what this one would misread.
    fn screen(&self, table: &mut toml::Table, models: &[Self], document: &Document) -> Result<(), Failure> {
        let schema = (self.schema)();
        for other in models.iter().filter(|other| other.name != self.name) {
            for key in screening::remove_foreign(table, &schema, &(other.schema)()) {
                let fix = format!("remove it, or write model = \"{}\" at the top", other.name);
                document.warn(&Invalid::new(key, format!("this is ignored by the {} model", self.name), fix));
            }
        }
        screening::refuse_lists_for_tables(table, &schema, "").map_err(|invalid| document.refuse(&invalid))
    }
}

fn schema_of<M: FromScenario>() -> Value {
    M::schema().map_or(Value::Null, Schema::to_value)
}

/// A scenario that has been read and found valid.
pub(crate) struct Scenario {
    pub job: Job,
    pub simulation: Arc<dyn Simulation>,
    pub description: Vec<String>,
    footprint: (Bytes, &'static str),
    document: Document,
}

impl Scenario {
    /// Reads and validates a scenario, and prints its warnings.
    pub fn load(source: &Source, models: &[ModelKind]) -> Result<Self, Failure> {
        let document = Document::read(source)?;
        let mut table = document.parse()?;
        let kind = choose(table.remove("model"), models).map_err(|invalid| document.refuse(&invalid))?;
        kind.screen(&mut table, models, &document)?;
        let scenario = table.to_string();
        let folder = source.scenario.parent().map(Path::to_owned);
        let mut inputs = Files { folder, read: BTreeMap::new(), warnings: Vec::new() };
        let Built { simulation, description, footprint } =
            (kind.build)(table, &mut inputs).map_err(|invalid| document.refuse(&invalid))?;
        inputs.warnings.iter().for_each(|warning| document.warn(warning));
        let job = Job { model: kind.name.to_owned(), version: kind.version, scenario, files: inputs.read };
        Ok(Self { job, simulation, description, footprint, document })
    }

    /// The scenario's file.
    pub fn name(&self) -> &str {
        self.document.name()
    }

    /// About how much memory it needs.
    pub fn footprint(&self) -> Bytes {
        self.footprint.0
    }

    /// Refuses a scenario that can't fit on so many machines like this one.
    pub fn require_memory(&self, machines: usize) -> Result<(), Failure> {
        let system = rustix::system::sysinfo();
        let available = system.totalram * u64::from(system.mem_unit) * machines as u64;
        let (Bytes(needed), key) = self.footprint;
        if needed <= available {
            return Ok(());
        }
        let problem = format!(
            "this needs about {} of memory, and there is {}",
            HumanBytes(needed),
            HumanBytes(available)
        );
        Err(self.document.refuse(&Invalid::new(key, problem, "make it smaller, or run it on more machines")))
    }
}

/// Builds the model of a job that was validated elsewhere.
pub(crate) fn rebuild(job: &Job, models: &[ModelKind]) -> Result<Arc<dyn Simulation>, Failure> {
    let doing = format!("building version {} of the {} model", job.version, job.model);
    let kind = models.iter().find(|kind| (kind.name, kind.version) == (&job.model, job.version));
    let kind = kind.ok_or("this program does not have it").while_(&doing)?;
    let mut inputs = Files { folder: None, read: job.files.clone(), warnings: Vec::new() };
    Ok((kind.build)(job.scenario.parse().while_(&doing)?, &mut inputs).while_(&doing)?.simulation)
}

fn choose(name: Option<toml::Value>, models: &[ModelKind]) -> Result<&ModelKind, Invalid> {
    let Some(name) = name else { return Ok(&models[0]) };
    models.iter().find(|kind| Some(kind.name) == name.as_str()).ok_or_else(|| {
        let names: Vec<_> = models.iter().map(|kind| kind.name).collect();
        Invalid::new(
            "model",
            format!("there is no model {name}"),
            advice::suggest(name.as_str().unwrap_or(""), &names),
        )
    })
}

/// Reads a file or a pipe that the user named. A device, such as `/dev/zero`, might never end.
pub(crate) fn read_text(path: &Path) -> io::Result<String> {
    let kind = std::fs::metadata(path)?.file_type();
    if kind.is_char_device() || kind.is_block_device() {
        return Err(io::Error::other("it is a device"));
    }
    std::fs::read_to_string(path)
}

/// The files that a scenario names: those already read, and those in its folder, if it has one.
struct Files {
    folder: Option<PathBuf>,
    read: BTreeMap<String, String>,
    warnings: Vec<Invalid>,
}

impl Inputs for Files {
    fn read(&mut self, path: &str) -> io::Result<String> {
        if !self.read.contains_key(path) {
            let folder = self.folder.as_ref().ok_or(io::ErrorKind::NotFound)?;
            self.read.insert(path.to_owned(), read_text(&folder.join(path))?);
        }
        Ok(self.read[path].clone())
    }

    fn warn(&mut self, warning: Invalid) {
        self.warnings.push(warning);
    }

    fn was_validated(&self) -> bool {
        self.folder.is_none()
    }
}
