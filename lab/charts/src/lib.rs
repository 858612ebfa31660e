//! Reports for the eye: a [chart] of lines, which the README's figures are too, and the HTML [`page()`] of some runs.

pub mod chart;
mod page;
mod readme;

pub use page::page;
pub use readme::draw_for_readme;
