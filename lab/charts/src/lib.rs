//! Reports for the eye: a [chart] of lines, the HTML [`page()`] of some runs, and [the page of results](write_results).

pub mod chart;
mod page;
mod results;

pub use page::page;
pub use results::write_results;
