//! Cutting figures down to what a chart can show.

/// How many rows a ranking has.
const RANKED: usize = 10;

/// The items with the highest scores above zero, highest first. Of equals, the earlier comes first.
pub fn ranking<T: Clone>(items: &[T], score: impl Fn(&T) -> f64) -> Vec<T> {
    let mut best: Vec<&T> = Vec::new();
    for item in items.iter().filter(|item| score(item) > 0.0) {
        best.insert(best.partition_point(|other| score(other) >= score(item)), item);
        best.truncate(RANKED);
    }
    best.into_iter().cloned().collect()
}

/// To four significant digits, which is all that a chart shows, and a quarter of the text.
pub fn rounded(value: f64) -> f64 {
    format!("{value:.3e}").parse().unwrap_or(value)
}
