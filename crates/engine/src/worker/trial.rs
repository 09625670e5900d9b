//! Designs on trial, chosen by words in the environment variable `WARPSIM_TRIAL`.

pub(super) fn has(word: &str) -> bool {
    std::env::var("WARPSIM_TRIAL").is_ok_and(|words| words.split(',').any(|given| given == word))
}

/// How state comes back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Saving {
    Serde,
    Bare,
    Clone,
    Log,
    Reverse,
}

impl Saving {
    pub fn chosen() -> Self {
        let words =
            [("clone", Self::Clone), ("varint", Self::Serde), ("log", Self::Log), ("reverse", Self::Reverse)];
        words.into_iter().find(|(word, _)| has(word)).map_or(Self::Bare, |(_, saving)| saving)
    }
}

pub(super) fn number(name: &str, default: usize) -> usize {
    let words = std::env::var("WARPSIM_TRIAL").unwrap_or_default();
    words.split(',').find_map(|word| word.strip_prefix(name)?.parse().ok()).unwrap_or(default)
}
