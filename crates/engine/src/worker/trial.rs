//! Designs on trial, chosen by words in the environment variable `WARPSIM_TRIAL`.

pub(super) fn has(word: &str) -> bool {
    std::env::var("WARPSIM_TRIAL").is_ok_and(|words| words.split(',').any(|given| given == word))
}

/// How state comes back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Saving {
    Serde,
    Clone,
    Log,
    Reverse,
}

impl Saving {
    pub fn chosen() -> Self {
        let words = [("clone", Self::Clone), ("log", Self::Log), ("reverse", Self::Reverse)];
        words.into_iter().find(|(word, _)| has(word)).map_or(Self::Serde, |(_, saving)| saving)
    }
}
