//! Whether a design can deadlock, and how that is known.

/// What is known of a design's deadlocks once it is built.
pub struct Deadlock {
    pub is_topology_built_in: bool,
    pub is_rule_built_in: bool,
    /// If it had to be found already.
    pub verdict: Option<Verdict>,
    /// It is `None` if there is no telling.
    pub is_free: Option<bool>,
}

impl Deadlock {
    pub fn new(is_topology_built_in: bool, is_rule_built_in: bool) -> Self {
        Self { is_topology_built_in, is_rule_built_in, verdict: None, is_free: None }
    }
}

#[derive(Clone)]
pub enum Verdict {
    /// It can't deadlock, for this reason.
    Free(&'static str),
    /// Each of these buffers can wait for the next, and the last for the first.
    Cycle(Vec<String>),
    /// There is no telling, for this reason.
    Unknown(&'static str),
}
