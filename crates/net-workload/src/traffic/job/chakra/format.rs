//! The protobuf messages of a rank's file, as far as a simulation needs them.

use foldhash::HashMap;
use prost::Message;

use crate::traffic::collectives::collective::Operation;

/// The first message of a file.
#[derive(Message)]
struct GlobalMetadata {
    #[prost(string, tag = "1")]
    version: String,
    /// Only a node has these: its [kind](Node::kind), duration and attributes. One whose id is 0 has no first field, and
    /// would otherwise pass for metadata.
    #[prost(int32, optional, tag = "3")]
    kind: Option<i32>,
    #[prost(uint64, optional, tag = "7")]
    duration_micros: Option<u64>,
    #[prost(message, repeated, tag = "10")]
    attributes: Vec<Attribute>,
}

#[derive(Message)]
pub struct Node {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, tag = "2")]
    pub name: String,
    #[prost(int32, tag = "3")]
    pub kind: i32,
    #[prost(uint64, repeated, tag = "4")]
    pub ctrl_deps: Vec<u64>,
    #[prost(uint64, repeated, tag = "5")]
    pub data_deps: Vec<u64>,
    #[prost(uint64, tag = "7")]
    pub duration_micros: u64,
    #[prost(message, optional, tag = "8")]
    inputs: Option<Inputs>,
    #[prost(message, repeated, tag = "10")]
    attributes: Vec<Attribute>,
    #[prost(message, optional, tag = "11")]
    storage: Option<Storage>,
}

#[derive(Message)]
struct Inputs {
    #[prost(string, tag = "1")]
    values: String,
}

/// What it says of pages and blocks is left out: those are the bytes of some file operation, seen again further down.
#[derive(Message)]
struct Storage {
    #[prost(message, optional, tag = "10")]
    file_operation: Option<FileOperation>,
}

#[derive(Message)]
struct FileOperation {
    #[prost(uint64, tag = "5")]
    size_bytes: u64,
}

/// It has one of its values.
#[derive(Message)]
struct Attribute {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(double, optional, tag = "3")]
    double: Option<f64>,
    #[prost(float, optional, tag = "5")]
    float: Option<f32>,
    #[prost(int32, optional, tag = "7")]
    int32: Option<i32>,
    #[prost(int64, optional, tag = "9")]
    int64: Option<i64>,
    #[prost(uint32, optional, tag = "11")]
    uint32: Option<u32>,
    #[prost(uint64, optional, tag = "13")]
    uint64: Option<u64>,
    #[prost(sint32, optional, tag = "15")]
    sint32: Option<i32>,
    #[prost(sint64, optional, tag = "17")]
    sint64: Option<i64>,
    #[prost(fixed32, optional, tag = "19")]
    fixed32: Option<u32>,
    #[prost(fixed64, optional, tag = "21")]
    fixed64: Option<u64>,
    #[prost(sfixed32, optional, tag = "23")]
    sfixed32: Option<i32>,
    #[prost(sfixed64, optional, tag = "25")]
    sfixed64: Option<i64>,
    #[prost(bool, optional, tag = "27")]
    flag: Option<bool>,
    #[prost(message, optional, tag = "28")]
    flags: Option<Flags>,
    #[prost(string, optional, tag = "29")]
    text: Option<String>,
}

#[derive(Message)]
struct Flags {
    #[prost(bool, repeated, tag = "1")]
    values: Vec<bool>,
}

impl Attribute {
    fn whole_number(&self) -> Option<u64> {
        let narrow = self.int32.or(self.sint32).or(self.sfixed32).map(i64::from);
        let signed =
            self.int64.or(self.sint64).or(self.sfixed64).or(narrow).and_then(|it| it.try_into().ok());
        let narrow = self.uint32.or(self.fixed32).or(self.flag.map(u32::from)).map(u64::from);
        let real = self.double.or(self.float.map(f64::from)).filter(|&it| it >= 0.0 && it.fract() == 0.0);
        self.uint64.or(self.fixed64).or(narrow).or(signed).or(real.map(|it| it as u64))
    }
}

/// The values of [`Node::kind`].
pub const INVALID: i32 = 0;
pub const METADATA: i32 = 1;
pub const COMPUTE: i32 = 4;
pub const SEND: i32 = 5;
pub const RECEIVE: i32 = 6;
pub const COLLECTIVE: i32 = 7;
pub const DATA_OPERATION: i32 = 9;

/// The `comm_type` of a barrier.
pub const BARRIER: u64 = 9;

/// The operation that a `comm_type` stands for. A barrier is an all-gather of nothing.
pub fn operation(comm_type: u64) -> Option<Operation> {
    Some(match comm_type {
        0 => Operation::Allreduce,
        1 => Operation::Reduce,
        2 | BARRIER => Operation::Allgather,
        3 => Operation::Gather,
        4 => Operation::Scatter,
        5 => Operation::Broadcast,
        6 => Operation::Alltoall,
        7 | 8 => Operation::ReduceScatter,
        _ => return None,
    })
}

impl Node {
    pub fn describe(&self) -> String {
        let name = if self.name.is_empty() { String::new() } else { format!(" ({:.80})", self.name) };
        format!("node {}{name}", self.id)
    }

    fn attribute(&self, name: &str) -> Option<&Attribute> {
        self.attributes.iter().find(|attribute| attribute.name == name)
    }

    /// The attribute with this name, which must be a whole number that is not negative if it is there at all.
    pub fn number(&self, name: &str) -> Result<Option<u64>, String> {
        let flaw = || format!("its `{name}` is negative, or not a whole number");
        self.attribute(name).map(|attribute| attribute.whole_number().ok_or_else(flaw)).transpose()
    }

    pub fn required(&self, name: &str) -> Result<u64, String> {
        self.number(name)?.ok_or_else(|| format!("it has no `{name}`"))
    }

    /// Whether it runs on the host, and not on the GPU.
    pub fn is_on_host(&self) -> Result<bool, String> {
        Ok(self.number("is_cpu_op")?.is_some_and(|flag| flag != 0))
    }

    /// Whether it is a send, a receive or a collective. Some traces give those types to the host's calls too.
    pub fn communicates(&self) -> bool {
        let is_call = self.is_on_host() == Ok(true) && !self.has("comm_size") && !self.has("comm_type");
        (SEND..=COLLECTIVE).contains(&self.kind) && !is_call
    }

    pub fn has(&self, name: &str) -> bool {
        self.attribute(name).is_some()
    }

    /// The name of its process group. Older traces call that `comm_group`.
    pub fn group(&self) -> Option<String> {
        let attribute = self.attribute("pg_name").or(self.attribute("comm_group"))?;
        let name = attribute.text.clone().or_else(|| Some(attribute.whole_number()?.to_string()));
        name.filter(|name| !name.is_empty())
    }

    /// For each dimension of the ranks' grid, whether a collective spans it.
    pub fn involved_dimensions(&self) -> Result<&[bool], String> {
        let Some(attribute) = self.attribute("involved_dim") else { return Ok(&[]) };
        let flags = attribute.flags.as_ref().ok_or("its `involved_dim` is not a list of booleans")?;
        Ok(&flags.values)
    }

    /// The arguments of the call that it records, as Python prints them.
    pub fn arguments(&self) -> &str {
        self.inputs.as_ref().map_or("", |inputs| &inputs.values)
    }

    /// How many bytes of a file it reads or writes.
    pub fn file_bytes(&self) -> Option<u64> {
        Some(self.storage.as_ref()?.file_operation.as_ref()?.size_bytes)
    }
}

/// A rank's nodes, and where each id is among them.
pub struct RankFile<'a> {
    pub nodes: &'a [Node],
    pub places: HashMap<u64, usize>,
}

/// The nodes of a file, or what is wrong with it.
pub fn decode(file: &[u8]) -> Result<Vec<Node>, String> {
    let (mut rest, mut nodes) = (file, Vec::<Node>::new());
    let first = GlobalMetadata::decode_length_delimited(&mut rest)
        .map_err(|error| format!("it does not begin with a trace's metadata ({error})"))?;
    if first.kind.is_some() || first.duration_micros.is_some() || !first.attributes.is_empty() {
        return Err("it does not begin with a trace's metadata, but with a node".to_owned());
    }
    while !rest.is_empty() {
        let offset = file.len() - rest.len();
        let node = Node::decode_length_delimited(&mut rest).map_err(|error| {
            let which =
                nodes.last().map_or("first node".to_owned(), |last| format!("node after node {}", last.id));
            format!("the {which}, at byte {offset}, is damaged or cut short ({error})")
        })?;
        nodes.push(node);
    }
    Ok(nodes)
}
