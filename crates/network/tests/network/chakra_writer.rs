//! Writes the files of a Chakra trace, by the protobuf rules and without the library that reads them.

#[derive(Clone, Default)]
pub struct Node {
    kind: u64,
    fields: Vec<u8>,
}

fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    [bytes, vec![number as u8]].concat()
}

pub fn number(field: u64, value: u64) -> Vec<u8> {
    [varint(field << 3), varint(value)].concat()
}

fn delimited(bytes: &[u8]) -> Vec<u8> {
    [&varint(bytes.len() as u64), bytes].concat()
}

pub fn nested(field: u64, bytes: &[u8]) -> Vec<u8> {
    [varint(field << 3 | 2), delimited(bytes)].concat()
}

impl Node {
    pub fn compute(microseconds: u64, operations: u64) -> Self {
        Self { kind: 4, fields: number(7, microseconds) }.with_number("num_ops", operations)
    }

    /// A node of any type, with only a duration.
    pub fn of_type(kind: u64, microseconds: u64) -> Self {
        Self { kind, fields: number(7, microseconds) }
    }

    pub fn send(to: u64, size: u64) -> Self {
        Self { kind: 5, fields: Vec::new() }
            .with("comm_dst", number(7, to))
            .with("comm_size", number(9, size))
    }

    pub fn receive(from: u64, size: u64) -> Self {
        Self { kind: 6, fields: Vec::new() }
            .with("comm_src", number(7, from))
            .with("comm_size", number(13, size))
    }

    /// With an empty name for its group, all ranks take part.
    pub fn collective(comm_type: u64, size: u64, group: &str) -> Self {
        let node = Self { kind: 7, fields: Vec::new() }.with("comm_type", number(9, comm_type));
        let node = node.with("comm_size", number(9, size));
        if group.is_empty() { node } else { node.with("pg_name", nested(29, group.as_bytes())) }
    }

    /// It depends on the node at this place in its file.
    pub fn after(mut self, node: u64) -> Self {
        self.fields.extend(number(4 + node % 2, node));
        self
    }

    /// It has an attribute that is a whole number.
    pub fn with_number(self, name: &str, value: u64) -> Self {
        self.with(name, number(9, value))
    }

    pub fn on_host(self) -> Self {
        self.with("is_cpu_op", number(27, 1))
    }

    /// Its `involved_dim`.
    pub fn spanning(self, dimensions: &[bool]) -> Self {
        self.with(
            "involved_dim",
            nested(28, &nested(1, &Vec::from_iter(dimensions.iter().map(|&it| it.into())))),
        )
    }

    /// It has these fields too, already encoded.
    pub fn with_fields(mut self, fields: Vec<u8>) -> Self {
        self.fields.extend(fields);
        self
    }

    pub fn with(self, name: &str, value: Vec<u8>) -> Self {
        self.with_fields(nested(10, &[nested(1, name.as_bytes()), value].concat()))
    }
}

/// One rank's file. A node's id is its place in it.
pub fn file(nodes: &[Node]) -> Vec<u8> {
    file_of((0..).zip(nodes))
}

/// The same from each node with its id.
pub fn file_of<'a>(nodes: impl Iterator<Item = (u64, &'a Node)>) -> Vec<u8> {
    let record = |(id, node): (u64, &Node)| {
        delimited(&[number(1, id), number(3, node.kind), node.fields.clone()].concat())
    };
    delimited(&nested(1, b"0.0.4")).into_iter().chain(nodes.flat_map(record)).collect()
}
