//! Draws the README's charts into `results/charts`, from the reports that `results/regenerate.sh` leaves beside it.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::fs;
use std::path::Path;

use crate::chart::{self, Axis, Chart, Series, Shade};

const RESULTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../results");

/// Each folder of `results/links`, and its name in the legend.
const DESIGNS: [(&str, &str); 5] = [
    ("tidewire", "Tidewire"),
    ("erlay", "Erlay, one peer a second"),
    ("flood-short", "Flooding, 4-byte IDs"),
    ("erlay-every-peer", "Erlay, every peer every second"),
    ("flood", "Flooding, 32-byte IDs"),
];

/// Draws the README's charts anew, in the repository that this was built from.
pub fn draw_for_readme() -> Result<()> {
    for (name, chart) in charts()? {
        let path = Path::new(RESULTS).join("charts").join(name);
        fs::write(&path, chart.to_svg()?).with_context(|| format!("cannot write {}", path.display()))?;
        println!("results/charts/{name}");
    }
    Ok(())
}

fn charts() -> Result<[(&'static str, Chart); 3]> {
    Ok([("overhead.svg", overhead()?), ("delivery.svg", delivery()?), ("heal.svg", heal()?)])
}

fn overhead() -> Result<Chart> {
    let tidewire = &reports("links/tidewire")?[0];
    let series = DESIGNS.map(|(folder, name)| {
        let reports = reports(&format!("links/{folder}"))?;
        let (own, usual) = (rate(&reports[0])?, rate(tidewire)?);
        let name = if own == usual { name.to_owned() } else { format!("{name} (at {own})") };
        series_of(&name, &reports, "/scenario/node/outbound", "/costs/all/overhead")
    });
    Ok(Chart {
        title: format!("Overhead against links: {}", conditions(tidewire)?),
        x: Axis::Linear("outbound links"),
        y: Axis::Logarithmic("bytes received per transaction, beyond its body"),
        series: series.into_iter().collect::<Result<_>>()?,
        shades: Vec::new(),
    })
}

fn delivery() -> Result<Chart> {
    let reports = reports("size")?;
    let series = [("max", "slowest transaction"), ("p99", "99th percentile"), ("p50", "median")]
        .map(|(key, name)| series_of(name, &reports, "/scenario/network/nodes", &format!("/time_to_last_node/{key}")));
    Ok(Chart {
        title: format!(
            "Delivery time against network size: {} links, {} of {}",
            number(&reports[0], "/scenario/node/outbound")?,
            reports[0]["scenario"]["duration"].as_str().context("the report has no duration")?,
            rate(&reports[0])?
        ),
        x: Axis::Logarithmic("nodes"),
        y: Axis::Linear("seconds from the OK to the last node"),
        series: series.into_iter().collect::<Result<_>>()?,
        shades: Vec::new(),
    })
}

fn heal() -> Result<Chart> {
    let report = &reports("heal")?[0];
    let samples = report["backlog"].as_array().context("the report has no backlog")?;
    let series = [("/worst", "at the worst node"), ("/mean", "mean over nodes")]
        .map(|(figure, name)| series_of(name, samples, "/seconds", figure));
    let span = number(report, "/heals/0/from_seconds")?..number(report, "/heals/0/until_seconds")?;
    Ok(Chart {
        title: format!("The backlog through a partition (shaded) and its heal: {}", conditions(report)?),
        x: Axis::Linear("seconds"),
        y: Axis::Linear("accepted transactions that a node lacks"),
        series: series.into_iter().collect::<Result<_>>()?,
        shades: vec![Shade { name: "", span }],
    })
}

/// A point for each record, with its coordinates at these JSON pointers.
fn series_of(name: &str, records: &[Value], x: &str, y: &str) -> Result<Series> {
    let points = records.iter().map(|record| Ok((number(record, x)?, number(record, y)?)));
    let mut points: Vec<_> = points.collect::<Result<_>>().context(name.to_owned())?;
    points.sort_by(|one, other| one.0.total_cmp(&other.0));
    Ok(Series::new(name, points))
}

fn conditions(report: &Value) -> Result<String> {
    Ok(format!("{} nodes, {}", chart::label(number(report, "/scenario/network/nodes")?), rate(report)?))
}

fn rate(report: &Value) -> Result<String> {
    Ok(format!("{} tx/s", chart::label(number(report, "/scenario/load/rate")?)))
}

/// The reports in one folder, of which there is at least one.
fn reports(folder: &str) -> Result<Vec<Value>> {
    let files =
        fs::read_dir(Path::new(RESULTS).join(folder)).with_context(|| format!("cannot read results/{folder}"))?;
    let mut paths = files.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
    ensure!(!paths.is_empty(), "results/{folder} is empty");
    paths.sort();
    let read = |path: &Path| anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    paths.iter().map(|path| read(path).with_context(|| format!("cannot read {}", path.display()))).collect()
}

fn number(record: &Value, pointer: &str) -> Result<f64> {
    record.pointer(pointer).and_then(Value::as_f64).with_context(|| format!("a report has no number at {pointer}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_charts_that_are_kept_show_the_results_that_are_kept() {
        for (name, chart) in charts().unwrap() {
            let kept = fs::read_to_string(Path::new(RESULTS).join("charts").join(name)).unwrap();
            assert!(kept == chart.to_svg().unwrap(), "{name} is out of date: run `cargo run -p tidewire-lab charts`");
        }
    }
}
