//! The protobuf messages of a rank's file, as far as a simulation needs them.

use prost::Message;

use crate::traffic::job::collective::Operation;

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
    #[prost(message, repeated, tag = "10")]
    attributes: Vec<Attribute>,
}

/// It has one of its values.
#[derive(Message)]
struct Attribute {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(int32, optional, tag = "7")]
    int32: Option<i32>,
    #[prost(int64, optional, tag = "9")]
    int64: Option<i64>,
    #[prost(uint32, optional, tag = "11")]
    uint32: Option<u32>,
    #[prost(uint64, optional, tag = "13")]
    uint64: Option<u64>,
    #[prost(string, optional, tag = "29")]
    text: Option<String>,
}

/// The values of [`Node::kind`].
pub const METADATA: i32 = 1;
pub const COMPUTE: i32 = 4;
pub const SEND: i32 = 5;
pub const RECEIVE: i32 = 6;
pub const COLLECTIVE: i32 = 7;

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
    fn attribute(&self, name: &str) -> Option<&Attribute> {
        self.attributes.iter().find(|attribute| attribute.name == name)
    }

    /// The attribute with this name, which must be a whole number that is not negative if it is there at all.
    pub fn number(&self, name: &str) -> Result<Option<u64>, String> {
        let Some(Attribute { int32, int64, uint32, uint64, .. }) = self.attribute(name) else {
            return Ok(None);
        };
        let signed = int64.or(int32.map(i64::from)).and_then(|number| number.try_into().ok());
        let number = uint64.or(uint32.map(u64::from)).or(signed);
        number.map(Some).ok_or_else(|| format!("its `{name}` is negative, or not a whole number"))
    }

    pub fn required(&self, name: &str) -> Result<u64, String> {
        self.number(name)?.ok_or_else(|| format!("it has no `{name}`"))
    }

    /// Whether Chakra's converter made it from a PyTorch trace. That gives every node PyTorch's own id.
    pub fn is_from_pytorch(&self) -> bool {
        self.attribute("rf_id").is_some()
    }

    /// The name of its process group, unless all ranks take part.
    pub fn group(&self) -> Option<String> {
        let text = self.attribute("pg_name")?.text.clone();
        text.or_else(|| Some(self.number("pg_name").ok()??.to_string())).filter(|name| !name.is_empty())
    }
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
