//! Tables for a terminal, made a column at a time.

pub(super) fn headed(heading: &str, cells: impl Iterator<Item = String>) -> Vec<String> {
    std::iter::once(heading.to_owned()).chain(cells).collect()
}

pub(super) fn align(columns: &[Vec<String>]) -> Vec<String> {
    let mut lines = vec![String::new(); columns[0].len()];
    for column in columns {
        let width = column.iter().map(|cell| cell.chars().count()).max().unwrap_or(0);
        lines.iter_mut().zip(column).for_each(|(line, cell)| *line += &format!("  {cell:>width$}"));
    }
    lines.iter().map(|line| line.trim_end().to_owned()).collect()
}

/// Each key's last word, with any positions after it, if that tells it from the others.
pub(super) fn short_keys(keys: &[String]) -> Vec<String> {
    let last_word = |key: &String| {
        let name = key.trim_end_matches(|letter: char| letter == '.' || letter.is_ascii_digit());
        key[name.rfind('.').map_or(0, |dot| dot + 1)..].to_owned()
    };
    let words = Vec::from_iter(keys.iter().map(last_word));
    let is_clear = |word: &String| word != "kind" && words.iter().filter(|other| *other == word).count() == 1;
    words.iter().zip(keys).map(|(word, key)| if is_clear(word) { word } else { key }.clone()).collect()
}
