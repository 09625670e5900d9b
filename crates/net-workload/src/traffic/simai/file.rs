//! Reads a workload: a line with its parallelism, one with its number of layers, and one for each layer.

use warpsim_model::{Bytes, Time};

use crate::text_file::{self, Flaw, at};
use crate::traffic::collectives::collective::Operation;
use crate::traffic::trace::read::fields::{Terms, unexpected, whole};

const HEAD: &str =
    "begin as in `HYBRID_TRANSFORMER_FWD_IN_BCKWD model_parallel_NPU_group: 8 ep: 1 pp: 1 all_gpus: 64`";
const COUNT: &str = "put only the number of layers on the second line";
const LAYER: &str = "write a layer as `mlp -1 500 ALLREDUCE 4096 500 ALLREDUCE 4096 500 NONE 0 100`: its name, -1, a time, a \
                     collective and a size for each of its three phases, and the time of an update";

pub struct File {
    /// That of the header.
    pub line: u32,
    pub tensor: u32,
    pub expert: u32,
    /// It includes the experts' parallelism.
    pub data: u32,
    pub stages: u32,
    /// The layers from which a forward pass is repeated, and those that the backward pass then waits at.
    pub checkpoints: Vec<usize>,
    pub recomputing: Vec<usize>,
    pub layers: Vec<Layer>,
}

pub struct Layer {
    pub forward: Phase,
    pub input_gradient: Phase,
    pub weight_gradient: Phase,
    /// It follows each collective.
    pub update: Time,
}

#[derive(Clone, Copy)]
pub struct Phase {
    pub compute: Time,
    pub collective: Option<(Operation, Among, Bytes)>,
}

#[derive(Clone, Copy)]
pub enum Among {
    Tensor,
    Data,
    Expert,
    /// Those that hold the same experts.
    ExpertData,
}

pub fn parse(text: &str, terms: &Terms) -> Result<File, Flaw> {
    let mut lines = text_file::lines(text);
    let (head, header) = lines.next().unwrap_or((1, ""));
    let (mut file, ranks) = self::header(head, header).map_err(at(head, HEAD))?;
    file.data = data_parallelism(&file, ranks, terms)?;
    let (line, count) = lines.next().map_or((head + 1, None), |(line, text)| (line, Some(text)));
    let declared = whole(count, "a number of layers", 1..=1 << 24).map_err(at(line, COUNT))?;
    for (line, text) in lines {
        file.layers.push(layer(text, terms).map_err(at(line, LAYER))?);
    }
    if file.layers.len() != declared {
        let fix = "add the lines that are missing, or correct the number";
        return Err(at(line, fix)(format!(
            "the file declares {declared} layers but has {}",
            file.layers.len()
        )));
    }
    let has_no_start =
        |&&layer: &&usize| layer >= declared || file.checkpoints.first().is_none_or(|&it| it > layer);
    if let Some(layer) = file.recomputing.iter().find(has_no_start) {
        let fix =
            format!("name layers from 0 to {}, and none before the first of `checkpoints`", declared - 1);
        return Err(at(head, &fix)(format!(
            "layer {layer} of `checkpoint_initiates` has nothing to recompute"
        )));
    }
    Ok(file)
}

/// It also gives the number of ranks, which older files leave out.
fn header(line: u32, text: &str) -> Result<(File, Option<u32>), String> {
    let mut words = text.split_whitespace().flat_map(|word| word.split(':')).filter(|word| !word.is_empty());
    let policy = words.next();
    if !matches!(policy, Some("HYBRID_TRANSFORMER_FWD_IN_BCKWD" | "HYBRID_TRANSFORMER" | "MICRO")) {
        return Err(unexpected(policy, "`HYBRID_TRANSFORMER_FWD_IN_BCKWD`, `HYBRID_TRANSFORMER` or `MICRO`"));
    }
    let (checkpoints, recomputing, layers, mut ranks) = Default::default();
    let mut file = File { line, tensor: 1, expert: 1, data: 1, stages: 1, checkpoints, recomputing, layers };
    let degree = |word| whole(word, "a number of ranks", 1..=u32::MAX);
    while let Some(key) = words.next() {
        match key {
            "model_parallel_NPU_group" => file.tensor = degree(words.next())?,
            "ep" | "expert_parallel_npu_group" => file.expert = degree(words.next())?,
            "pp" => file.stages = degree(words.next())?,
            "all_gpus" => ranks = Some(degree(words.next())?),
            "checkpoints" => file.checkpoints = list_of_layers(&mut words)?,
            "checkpoint_initiates" => file.recomputing = list_of_layers(&mut words)?,
            // They serve only SimAI's formula for the bubble.
            "vpp" | "ga" | "pp_comm" => _ = words.next(),
            // It tells inference from training, which the layers do too.
            "mode" => _ = words.next(),
            _ => return Err(format!("a workload has no `{key:.40}`")),
        }
    }
    Ok((file, ranks))
}

/// How many there are, and then each.
fn list_of_layers<'a>(words: &mut impl Iterator<Item = &'a str>) -> Result<Vec<usize>, String> {
    let mut number = |what| whole(words.next(), what, 0..=1 << 24);
    let mut layers: Vec<_> =
        (0..number("a number of layers")?).map(|_| number("a layer")).collect::<Result<_, _>>()?;
    layers.sort_unstable();
    Ok(layers)
}

fn data_parallelism(file: &File, ranks: Option<u32>, terms: &Terms) -> Result<u32, Flaw> {
    let &File { line, tensor, expert, stages, .. } = file;
    let unit = tensor.saturating_mul(expert).saturating_mul(stages);
    let fitting = |most: u32| (most / unit).max(1) * unit;
    let ranks = terms.seat(ranks.unwrap_or(fitting(terms.endpoints)), line)?;
    if !ranks.is_multiple_of(unit) {
        let fix = format!("use a multiple of {unit}, such as `all_gpus: {}`", fitting(ranks));
        return Err(at(line, &fix)(format!(
            "{ranks} GPUs don't divide by tensor {tensor} × ep {expert} × pp {stages}"
        )));
    }
    Ok(ranks / tensor / stages)
}

fn layer(text: &str, terms: &Terms) -> Result<Layer, String> {
    let words = Vec::from_iter(text.split_whitespace());
    if words.len() != 12 {
        return Err(format!("it has {} fields, and should have 12", words.len()));
    }
    let phase = |first: usize, usual| -> Result<_, String> {
        let (compute, kind) = (terms.time(Some(words[first]))?, collective(words[first + 1], usual)?);
        let size = Bytes(whole(Some(words[first + 2]), "a size in bytes", 0..=1 << 48)?);
        let collective =
            kind.filter(|_| size > Bytes::ZERO).map(|(operation, among)| (operation, among, size));
        Ok(Phase { compute, collective })
    };
    Ok(Layer {
        forward: phase(2, Among::Tensor)?,
        input_gradient: phase(5, Among::Tensor)?,
        weight_gradient: phase(8, Among::Data)?,
        update: terms.time(Some(words[11]))?,
    })
}

fn collective(word: &str, usual: Among) -> Result<Option<(Operation, Among)>, String> {
    let unknown = || {
        let known = "NONE, or ALLREDUCE, ALLGATHER, REDUCESCATTER, ALLTOALL or BROADCAST, perhaps with _EP or _DP_EP,";
        unexpected(Some(word), known)
    };
    let (name, among) = match word.split_once('_') {
        None => (word, usual),
        Some((name, "EP")) => (name, Among::Expert),
        Some((name, "DP_EP")) => (name, Among::ExpertData),
        Some(_) => return Err(unknown()),
    };
    let operation = match name {
        "NONE" => return Ok(None),
        "ALLREDUCE" => Operation::Allreduce,
        "ALLGATHER" => Operation::Allgather,
        "REDUCESCATTER" => Operation::ReduceScatter,
        "ALLTOALL" => Operation::Alltoall,
        "BROADCAST" => Operation::Broadcast,
        _ => return Err(unknown()),
    };
    Ok(Some((operation, among)))
}
