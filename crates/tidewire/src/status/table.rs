//! Rows of text in columns.

use console::style;

/// The columns of `figures` line up on the right.
pub fn table<const N: usize>(
    headings: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
    figures: std::ops::Range<usize>,
) -> String {
    let rows: Vec<_> = std::iter::once(headings.map(String::from)).chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|at| rows.iter().map(|row| row[at].len()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let pad = |(at, (cell, width))| match figures.contains(&at) {
            true => format!("{cell:>width$}"),
            false => format!("{cell:<width$}"),
        };
        row.iter().zip(widths).enumerate().map(pad).collect::<Vec<_>>().join("  ").trim_end().to_owned() + "\n"
    };
    format!("{}{}", style(line(&rows[0])).dim(), String::from_iter(rows[1..].iter().map(line)))
}
