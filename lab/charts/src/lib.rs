//! Reports for the eye: a [chart] of lines, and the HTML [`page()`] of some runs.

pub mod chart;
mod page;

pub use page::page;
