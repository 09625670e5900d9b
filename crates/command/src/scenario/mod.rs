//! From a scenario's file and overrides to a model, and to a [`Job`] that builds it again elsewhere.

mod changed_keys;
mod document;
mod files;
mod finding;
mod ignored;
mod keys;
pub mod memory;
mod overrides;
mod reference;
pub mod schema;
mod serde_errors;
pub mod settings;
mod source;
pub mod stored;
mod table_check;
mod text;

use std::any::TypeId;
use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

pub(crate) use changed_keys::changed_keys;
use document::Document;
use files::Files;
pub use files::{DOUBTFUL, is_stored_as, read_text};
pub use finding::Finding;
pub use ignored::IgnoredKey;
use indicatif::HumanBytes;
use memory::MemoryEstimate;
use miette::Severity;
pub use overrides::Override;
use serde_json::Value;
use settings::Settings;
pub use source::Source;
use warpsim_model::{
    Bytes, Estimator, FromScenario, Impossible, Inputs, Invalid, Malformed, Model, ModelUser, Screening,
    Summary,
};
use warpsim_runtime::{Job, Simulation};

use crate::console;
use crate::failure::{Failure, While};
use crate::outcome::Warning;

/// The code of a finding about a key that does not apply.
pub const IGNORED: &str = "ignored_key";

/// A model that scenarios can name.
#[derive(Clone, Copy)]
pub struct ModelKind {
    name: &'static str,
    version: u32,
    build: fn(toml::Table, &mut Files) -> Result<Built, Invalid>,
    /// Null if the model offers none.
    schema: fn() -> &'static Value,
}

/// What `warpsim check` prints of a model. It may visit every link, so it is worked out only when it is asked for.
pub trait Overview: Send + Sync {
    /// See [`FromScenario::describe`].
    fn description(&self) -> Vec<String>;

    /// See [`FromScenario::inventory`].
    fn inventory(&self) -> Option<Value>;

    /// See [`FromScenario::blank_result`].
    fn blank_result(&self) -> Option<Value>;

    /// See [`FromScenario::verdicts`].
    fn verdicts(&self) -> Summary;
}

impl<D: FromScenario> Overview for SharedDesign<D> {
    fn description(&self) -> Vec<String> {
        self.get().describe()
    }

    fn inventory(&self) -> Option<Value> {
        self.get().inventory()
    }

    fn blank_result(&self) -> Option<Value> {
        self.get().blank_result()
    }

    fn verdicts(&self) -> Summary {
        self.get().verdicts()
    }
}

/// A design, within the model that runs it.
struct SharedDesign<D>(Arc<dyn Borrow<D> + Send + Sync>);

impl<D> SharedDesign<D> {
    fn get(&self) -> &D {
        (*self.0).borrow()
    }
}

/// Where a model's engines are compiled.
pub trait Engines {
    /// The model, with all that can run it.
    fn simulation<M: Model>(model: Arc<M>) -> Arc<dyn Simulation>;

    /// What can estimate its figures, if anything.
    fn estimator<M: Model>(_model: Arc<M>) -> Option<Arc<dyn Estimator>> {
        None
    }
}

/// In the crate that names the model.
struct InTheProgram;

impl Engines for InTheProgram {
    fn simulation<M: Model>(model: Arc<M>) -> Arc<dyn Simulation> {
        model
    }
}

/// Hides the type of a design's model.
struct Erase<E>(PhantomData<E>);

impl<D, E: Engines> ModelUser<D> for Erase<E> {
    type Output = (Arc<dyn Simulation>, Option<Arc<dyn Estimator>>, SharedDesign<D>);

    fn take<M: Model + Borrow<D>>(self, model: M) -> Self::Output {
        let model = Arc::new(model);
        (E::simulation(model.clone()), E::estimator(model.clone()), SharedDesign(model))
    }
}

struct Built {
    simulation: Arc<dyn Simulation>,
    estimator: Option<Arc<dyn Estimator>>,
    overview: Arc<dyn Overview>,
    model_warnings: Vec<Warning>,
    memory: MemoryEstimate,
}

impl ModelKind {
    /// The entry for `M`.
    pub fn of<M: FromScenario>() -> Self {
        Self::with_engines::<M, InTheProgram>()
    }

    #[doc(hidden)]
    pub fn with_engines<M: FromScenario, E: Engines>() -> Self {
        let build = |mut table: toml::Table, inputs: &mut Files| {
            let schema = schema_of::<M>();
            let explain = |error, table: &toml::Table| serde_errors::explain(error, table, schema);
            let parse = |table: &toml::Table| {
                serde_path_to_error::deserialize(table.clone())
                    .map_err(|error| explain(Malformed::new(error.path(), error.inner().message()), table))
            };
            // Even a key that does not apply must be well formed.
            M::check_form(&parse(&table)?).map_err(|error| explain(error, &table))?;
            inputs.ignored.extend(ignored::remove_other_kinds(&mut table, schema, ""));
            let (simulation, estimator, design) =
                M::build(parse(&table)?, inputs)?.into_model(Erase::<E>(PhantomData));
            Ok(Built {
                simulation,
                estimator,
                model_warnings: design.get().warnings().into_iter().map(Warning::from).collect(),
                memory: match inputs.was_validated() {
                    true => MemoryEstimate::default(),
                    false => MemoryEstimate::of(design.get(), &inputs.read),
                },
                overview: Arc::new(design),
            })
        };
        Self { name: M::NAME, version: M::VERSION, build, schema: schema_of::<M> }
    }

    /// Removes the keys that only other models have.
    fn remove_other_models(&self, table: &mut toml::Table, models: &[Self]) -> Vec<IgnoredKey> {
        let (schema, mut removed) = ((self.schema)(), Vec::new());
        for other in models.iter().filter(|other| other.name != self.name) {
            let reason = format!("it is for model = \"{}\", and this is the {} model", other.name, self.name);
            let keys = ignored::remove_other_model(table, schema, (other.schema)());
            removed.extend(keys.into_iter().map(|key| IgnoredKey { key, reason: reason.clone() }));
        }
        removed
    }
}

/// It takes longer to make than a small model does, so it is made once.
fn schema_of<M: FromScenario>() -> &'static Value {
    static SCHEMAS: Mutex<BTreeMap<TypeId, &'static Value>> = Mutex::new(BTreeMap::new());
    let make = || &*Box::leak(Box::new(M::schema().map_or(Value::Null, |schema| schema.to_value())));
    SCHEMAS.lock().unwrap_or_else(PoisonError::into_inner).entry(TypeId::of::<M>()).or_insert_with(make)
}

/// A scenario that has been read and found valid.
pub struct Scenario {
    pub job: Job,
    pub simulation: Arc<dyn Simulation>,
    estimator: Option<Arc<dyn Estimator>>,
    pub overview: Arc<dyn Overview>,
    /// Those of the result's warnings that are known without running it.
    pub model_warnings: Vec<Warning>,
    /// The keys that are given, and do not apply.
    pub ignored: Vec<IgnoredKey>,
    /// What the model finds unwise, each with its code.
    doubtful: Vec<(&'static str, Invalid)>,
    pub memory: MemoryEstimate,
    document: Document,
}

impl Scenario {
    /// Reads and validates a scenario, and prints its warnings.
    pub fn load(source: &Source, models: &[ModelKind]) -> Result<Self, Failure> {
        Self::read(source, models).inspect(Self::print_warnings)
    }

    pub fn print_warnings(&self) {
        self.warnings().iter().for_each(|warning| console::warn(&warning.render()));
    }

    /// Reads and validates a scenario, and prints nothing.
    pub fn read(source: &Source, models: &[ModelKind]) -> Result<Self, Failure> {
        let mut document = Document::read(source)?;
        let mut table = document.parse()?;
        let kind = choose(table.remove("model"), models).map_err(|invalid| document.refuse(&invalid))?;
        let mut ignored = kind.remove_other_models(&mut table, models);
        let scenario = table.to_string();
        let folder = source.scenario.parent().map(Path::to_owned);
        let mut inputs = Files { folder, ..Files::default() };
        let schema = (kind.schema)();
        let Built { simulation, estimator, overview, model_warnings, memory } =
            table_check::refuse_lists_for_tables(&table, schema, "")
                .and_then(|()| (kind.build)(table, &mut inputs))
                .map_err(|invalid| describe_missing_key(invalid, schema))
                .map_err(|invalid| document.refuse(&explain_missing_table(invalid, &ignored)))?;
        ignored.extend(inputs.ignored);
        let is_set = |ignored: &&IgnoredKey| document.overrides.iter().any(|set| ignored.covers(&set.key));
        if let Some(key) = ignored.iter().find(is_set).filter(|_| !source.lenient) {
            return Err(Failure::BadInput(document.finding(Severity::Error, IGNORED, key.error()).into()));
        }
        // An override may be all that gives such a key, so it is not refused. It may give a whole table that holds the key.
        let is_in_table =
            |key: &IgnoredKey| document.overrides.iter().any(|set| ignored::is_within(&key.key, &set.key));
        ignored.extend(inputs.required_in_vain.iter().filter(|key| is_set(key) || is_in_table(key)).cloned());
        let job = Job {
            model: kind.name.to_owned(),
            version: kind.version,
            scenario,
            files: inputs.read,
            large_files: inputs.large,
            warnings: inputs
                .warnings
                .iter()
                .map(|(code, doubt)| ((*code).into(), format!("{doubt}.")))
                .collect(),
            compiled: inputs.compiled,
        };
        Ok(Self {
            job,
            simulation,
            estimator,
            overview,
            model_warnings,
            ignored,
            doubtful: inputs.warnings,
            memory,
            document,
        })
    }

    /// That of a job which was validated elsewhere.
    pub fn of_job(job: Job, models: &[ModelKind]) -> Result<Self, Failure> {
        let mut inputs = Files::default();
        let Built { simulation, estimator, overview, model_warnings, memory } =
            build_job(&job, models, &mut inputs)?;
        let (document, ignored, doubtful) = (Document::of_job(&job), Vec::new(), Vec::new());
        let job = Job { compiled: inputs.compiled, ..job };
        Ok(Self { job, simulation, estimator, overview, model_warnings, ignored, doubtful, memory, document })
    }

    /// The keys that are ignored, and then the values that are allowed but probably unwise.
    pub fn warnings(&self) -> Vec<Finding> {
        let ignored = self.ignored.iter().map(|key| (IGNORED, key.warning()));
        let all = ignored.chain(self.doubtful.iter().cloned());
        all.map(|(code, invalid)| self.document.finding(Severity::Warning, code, invalid)).collect()
    }

    /// The settings that apply. Two scenarios in which these are equal have the same result.
    pub fn effective_settings(&self) -> Settings {
        let mut settings = settings::of(&self.job);
        settings.retain(|key, _| !self.ignored.iter().any(|ignored| ignored.covers(key)));
        settings
    }

    /// The key of an override, with each entry that it names given by its position.
    pub fn key_of<'a>(&'a self, typed: &'a str) -> &'a str {
        self.document.overrides.iter().find(|set| set.typed_key == typed).map_or(typed, |set| &set.key)
    }

    /// How far its flow estimate can be trusted. It fails if that would be blind to something in the scenario.
    pub fn screen(&self) -> Result<Screening, Failure> {
        self.estimator()?.screen().map_err(|invalid| self.document.refuse(&invalid))
    }

    /// Its flow estimate, once it has passed the [screening](Self::screen).
    pub fn estimate(&self) -> Result<Summary, Failure> {
        let estimator = self.estimator()?;
        match warpsim_engine::catch_estimate_panics(|| estimator.estimate()) {
            Err(limit) if Impossible::is_limit(&limit.to_string()) => Err(Failure::Other(miette::miette!(
                "{limit}. That is a limit of the simulator and no fault of the design, and there is no estimate. \
                 Change the workload or its delays"
            ))),
            estimate => estimate.while_("estimating"),
        }
    }

    /// See [`Estimator::blank`].
    pub(crate) fn blank_estimate(&self) -> Option<Summary> {
        self.estimator.as_ref()?.blank()
    }

    fn estimator(&self) -> Result<&dyn Estimator, Failure> {
        self.estimator.as_deref().ok_or_else(|| {
            let problem = format!("the {} model has no flow estimate", self.job.model);
            Failure::BadInput(miette::miette!(help = "leave out `--fidelity flow`", "{problem}"))
        })
    }

    /// The scenario's file.
    pub fn name(&self) -> &str {
        self.document.name()
    }

    /// What that file held, before any override.
    pub fn text(&self) -> &str {
        &self.document.text
    }

    /// About how much memory it needs.
    pub fn footprint(&self) -> Bytes {
        self.memory.model
    }

    /// Refuses a scenario that can't fit on this many machines like this one.
    pub fn require_memory(&self, machines: usize) -> Result<(), Failure> {
        let system = rustix::system::sysinfo();
        let available = system.totalram * u64::from(system.mem_unit) * machines as u64;
        let MemoryEstimate { model: Bytes(needed), key, .. } = self.memory;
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

/// Adds what the reference says of a missing key, so that the user need not look it up.
fn describe_missing_key(mut invalid: Invalid, schema: &Value) -> Invalid {
    let key = keys::at(schema, &Vec::from_iter(invalid.key.split('.').map(str::to_owned)));
    let (_, meaning) = keys::split_description(key);
    if invalid.problem.ends_with(" is missing") && !meaning.is_empty() {
        invalid.fix += &format!("\n{}: {meaning}", invalid.key);
    }
    invalid
}

/// A scenario that lacks a whole table and has another model's has probably forgotten its `model` key.
fn explain_missing_table(mut invalid: Invalid, other_models: &[IgnoredKey]) -> Invalid {
    if let Some(IgnoredKey { key, reason }) = other_models.first().filter(|_| !invalid.key.contains('.')) {
        invalid.fix += &format!("\n`{key}` is ignored, because {reason}");
    }
    invalid
}

/// The scenario's seed, whether or not the rest of it is valid.
pub fn seed(source: &Source) -> Result<i64, Failure> {
    Ok(Document::read(source)?.parse()?.get("seed").and_then(toml::Value::as_integer).unwrap_or(0))
}

/// Builds the model of a job that was validated elsewhere.
pub fn rebuild(job: &Job, models: &[ModelKind]) -> Result<Arc<dyn Simulation>, Failure> {
    rebuild_with(job, models, Files::default())
}

/// The same, for the [witness](warpsim_runtime::Witness) of a checked run.
pub fn rebuild_for_witness(job: &Job, models: &[ModelKind]) -> Result<Arc<dyn Simulation>, Failure> {
    rebuild_with(job, models, Files { is_for_witness: true, ..Files::default() })
}

fn rebuild_with(job: &Job, models: &[ModelKind], mut inputs: Files) -> Result<Arc<dyn Simulation>, Failure> {
    Ok(build_job(job, models, &mut inputs)?.simulation)
}

fn build_job(job: &Job, models: &[ModelKind], inputs: &mut Files) -> Result<Built, Failure> {
    let doing = format!("building version {} of the {} model", job.version, job.model);
    let kind = models.iter().find(|kind| (kind.name, kind.version) == (&job.model, job.version));
    let kind = kind.ok_or("this program does not have it").while_(&doing)?;
    (inputs.read, inputs.compiled) = (job.files.clone(), job.compiled.clone());
    (inputs.large, inputs.earlier_warnings) = (job.large_files.clone(), job.warnings.clone());
    (kind.build)(job.scenario.parse().while_(&doing)?, inputs).while_(&doing)
}

fn choose(name: Option<toml::Value>, models: &[ModelKind]) -> Result<&ModelKind, Invalid> {
    let Some(name) = name else { return Ok(&models[0]) };
    models.iter().find(|kind| Some(kind.name) == name.as_str()).ok_or_else(|| {
        let names: Vec<_> = models.iter().map(|kind| kind.name).collect();
        Invalid::new(
            "model",
            format!("there is no model {name}"),
            serde_errors::suggest(name.as_str().unwrap_or(""), &names),
        )
    })
}
