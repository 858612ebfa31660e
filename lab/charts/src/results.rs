//! Writes `docs/results.md` and its charts from whichever reports `results/regenerate.sh` has left in `results/`.

mod charts;
mod groups;
mod measurement;
mod tables;

use anyhow::{Context, Result};
use std::fs;
use std::path::Path;

use groups::{GROUPS, Group};
use measurement::{Content, Measurement};

const INTRODUCTION: &str = include_str!("results/introduction.txt");

/// Writes them anew, in the repository at `root`.
pub fn write_results(root: &Path) -> Result<()> {
    for (name, text) in files(root)? {
        let path = root.join(&name);
        fs::create_dir_all(path.parent().unwrap_or(root))?;
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
        println!("{name}");
    }
    Ok(())
}

/// Each file's path from the root, and its text.
fn files(root: &Path) -> Result<Vec<(String, String)>> {
    let read = |group: &'static Group| Ok((group, measurement::read_all(&root.join("results").join(group.name))?));
    let groups = GROUPS.iter().map(read).collect::<Result<Vec<_>>>()?;
    let mut files = Vec::new();
    let mut page = format!("{INTRODUCTION}\n{}", summary(&groups));
    for (group, measurements) in &groups {
        page += &format!("\n## {}\n\n{}\n", group.title, group.about);
        if let Some((name, draw)) = group.chart {
            let chart = draw(measurements);
            page += &format!("\n![{}](../results/charts/{name})\n", chart.title);
            files.push((format!("results/charts/{name}"), chart.to_svg()?));
        }
        page += &section(group, measurements);
    }
    files.push(("docs/results.md".into(), page));
    Ok(files)
}

fn summary(groups: &[(&Group, Vec<Measurement>)]) -> String {
    let rows = groups.iter().map(|(group, measurements)| {
        let mut commits: Vec<_> = measurements.iter().map(|it| format!("`{}`", it.commit)).collect();
        commits.sort();
        commits.dedup();
        let anchor = group.title.to_lowercase().replace([':', ','], "").replace(' ', "-");
        let mut cells = vec![format!("[{}](#{anchor})", group.title), commits.join(", ")];
        cells.extend(if measurements.is_empty() {
            ["not measured", "", ""].map(String::from)
        } else {
            tables::score(measurements)
        });
        cells
    });
    format!("## In short\n{}", tables::markdown(&["", "Commit", "Runs", "Broke a promise", "Missed only an aim"], rows))
}

fn section(group: &Group, measurements: &[Measurement]) -> String {
    if measurements.is_empty() {
        return "\nNot measured yet.\n".into();
    }
    let mut text = tables::runs(measurements, group.columns) + &tables::sweeps(measurements);
    let mut commands = String::new();
    for Measurement { name, commit, command, content } in measurements {
        if let Content::Output(output) = content {
            text += &format!("\nWhat `{name}` printed:\n\n```text\n{}\n```\n", output.trim());
        }
        commands += &format!("# {name}, at {commit}\n{}\n", command.as_deref().unwrap_or("# See docs/fleet.md"));
    }
    format!("{text}\n<details><summary>Commands</summary>\n\n```sh\n{commands}```\n\n</details>\n")
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewire_scenario::report::{Report, Verdict};

    const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

    #[test]
    fn the_page_and_the_charts_show_the_reports_that_are_kept() {
        for (name, text) in files(ROOT.as_ref()).unwrap() {
            let kept = fs::read_to_string(Path::new(ROOT).join(&name)).unwrap();
            assert!(kept == text, "{name} is out of date: run `results/regenerate.sh page`");
        }
    }

    #[test]
    fn a_run_that_missed_an_aim_is_told_from_one_that_broke_a_promise() {
        let run: Report = serde_json::from_str(include_str!("../../../results/archive/heal/partition.json")).unwrap();
        let healed_in = |seconds: u32| {
            let detail = format!("{seconds}.00 s until the backlog was everywhere (limit 15.00 s)");
            let verdicts = vec![Verdict { promise: "heal".into(), kept: seconds <= 15, detail }];
            let content = Content::Runs(vec![Report { verdicts, ..run.clone() }]);
            Measurement { name: "heal".into(), commit: "0".into(), command: None, content }
        };
        let measurements = [9, 20, 25, 31].map(healed_in);
        assert_eq!(tables::score(&measurements), ["4", "**1**", "2"]);
        let table = tables::runs(&measurements, &[]);
        assert!(table.contains("| Missed an aim: `heal`, 25") && table.contains("| **Broke a promise:** `heal`, 31"));
    }
}
