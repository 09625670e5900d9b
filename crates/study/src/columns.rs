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
