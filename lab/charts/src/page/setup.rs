//! What was run, and how to run it again.

use anyhow::Result;
use maud::{Markup, html};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

use super::Page;

impl Page<'_> {
    pub(super) fn setup(&self) -> Result<Markup> {
        let first = &self.runs[0].report.command;
        let is_one_command = self.runs.iter().all(|run| run.report.command == *first);
        let command = |command: &Option<String>| match command {
            Some(command) => html! { pre { code { (command) } } },
            None => html! { p.note { "The report names no single command. The whole scenario is below." } },
        };
        Ok(html! {
            section {
                h2 { "What was run" }
                @if is_one_command { (command(first)) } @else {
                    @for run in &self.runs { h3 { (run.label()) } (command(&run.report.command)) }
                }
                (self.differences()?)
                @for run in &self.runs {
                    details {
                        summary { "The scenario file, with every key" @if !self.is_single() { ": " (run.name) } }
                        pre { code { (toml::to_string(&run.report.scenario)?) } }
                    }
                }
            }
        })
    }

    /// The keys in which the scenarios differ.
    fn differences(&self) -> Result<Markup> {
        let scenarios = self.runs.iter().map(|run| Ok(dotted(&serde_json::to_value(&run.report.scenario)?)));
        let scenarios: Vec<_> = scenarios.collect::<Result<_>>()?;
        let mut keys: BTreeSet<_> = scenarios.iter().flat_map(BTreeMap::keys).collect();
        keys.retain(|&key| scenarios.iter().any(|scenario| scenario.get(key) != scenarios[0].get(key)));
        Ok(html! {
            @if !keys.is_empty() {
                div.scrolls { table.differences {
                    tr { th { "They differ in" } @for run in &self.runs { th { (run.label()) } } }
                    @for key in keys {
                        tr {
                            td { code { (key) } }
                            @for scenario in &scenarios { td { (scenario.get(key).map_or("–", String::as_str)) } }
                        }
                    }
                } }
            }
        })
    }
}

/// Every value that is set, by the key that `--set` knows it by.
fn dotted(table: &Value) -> BTreeMap<String, String> {
    let members: Vec<_> = match table {
        Value::Object(members) => members.iter().map(|(key, value)| (key.clone(), value)).collect(),
        Value::Array(items) => items.iter().enumerate().map(|(place, value)| (place.to_string(), value)).collect(),
        _ => Vec::new(),
    };
    let mut all = BTreeMap::new();
    for (key, value) in members {
        match value {
            Value::String(text) => _ = all.insert(key, text.clone()),
            Value::Bool(_) | Value::Number(_) => _ = all.insert(key, value.to_string()),
            _ => all.extend(dotted(value).into_iter().map(|(inner, text)| (format!("{key}.{inner}"), text))),
        }
    }
    all
}
