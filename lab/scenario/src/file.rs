//! Reading a scenario, and saying where it is wrong.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::Duration;
use toml_edit::{Document, DocumentMut, Item, Value};

use crate::{Fault, FaultKind, Scenario};

/// Nothing in a scenario lasts longer, so sums of its times cannot overflow.
const TIME_MAX: Duration = Duration::from_secs(30 * 24 * 60 * 60);

/// Why a scenario cannot be run.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ScenarioError {
    /// It is not TOML, or has an unknown key, or a value of the wrong type. The message shows the line.
    #[error("{0}")]
    Syntax(String),
    /// A value makes no sense.
    #[error("{}`{key}` {problem}", line.map(|line| format!("line {line}: ")).unwrap_or_default())]
    Value {
        /// The dotted path of the key.
        key: String,
        /// Where the file sets it, if it does.
        line: Option<usize>,
        /// What is wrong with it.
        problem: String,
    },
}

/// A change to one key of a file, written like `load.rate=700`, `duration=20s` or `fault.0.share=0.1`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Override {
    key: String,
    value: String,
}

impl Override {
    /// Sets the key with this dotted path.
    pub fn new(key: &str, value: impl ToString) -> Self {
        Self { key: key.trim().into(), value: value.to_string().trim().into() }
    }

    fn apply(&self, document: &mut DocumentMut) -> Result<(), ScenarioError> {
        let mut item = document.as_item_mut();
        for part in self.key.split('.') {
            let inner = match part.parse::<usize>() {
                Ok(index) => item.get_mut(index),
                Err(_) => item.get_mut(part),
            };
            item = inner.ok_or_else(|| wrong(&self.key, "is not in the scenario"))?;
        }
        // A shell eats quotes, so whatever is not a TOML value is taken for a string.
        *item = Item::Value(self.value.parse().unwrap_or_else(|_| Value::from(&self.value)));
        Ok(())
    }
}

impl fmt::Display for Override {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}={}", self.key, self.value)
    }
}

impl FromStr for Override {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (key, value) = text.split_once('=').ok_or("write it as KEY=VALUE, like load.rate=700")?;
        Ok(Self::new(key, value))
    }
}

impl Scenario {
    /// Reads the text of a scenario file, with some of its keys changed, and checks the result.
    pub fn parse(text: &str, overrides: &[Override]) -> Result<Self, ScenarioError> {
        let syntax = |error: &dyn ToString| ScenarioError::Syntax(error.to_string().trim_end().into());
        let mut document: DocumentMut = text.parse().map_err(|error| syntax(&error))?;
        overrides.iter().try_for_each(|change| change.apply(&mut document))?;
        let scenario: Self = toml_edit::de::from_str(&document.to_string()).map_err(|error| syntax(&error))?;
        scenario.validate().map_err(|mut error| {
            if let ScenarioError::Value { key, line, .. } = &mut error
                && overrides.iter().all(|change| change.key != *key)
            {
                *line = line_of(text, key);
            }
            error
        })?;
        Ok(scenario)
    }

    /// Checks that the values make sense, alone and together.
    pub fn validate(&self) -> Result<(), ScenarioError> {
        let Self { network, node, limits, .. } = self;
        lasts("warm_up", self.warm_up, Duration::ZERO)?;
        lasts("duration", self.duration, Duration::from_millis(100))?;
        lasts("drain", self.drain, Duration::from_secs(1))?;
        within("network.nodes", network.nodes as f64, 2.0..=1e6)?;
        share("network.listening", network.listening)?;
        require("network.listening", network.listening * network.nodes as f64 >= 1.0, "leaves no node listening")?;
        within("network.seeds", network.seeds.map(|seeds| seeds as f64), 1.0..=1e6)?;
        within("network.listener_mbit", network.listener_mbit, 0.1..=1e6)?;
        within("network.dial_only_mbit", network.dial_only_mbit, 0.1..=1e6)?;
        within("network.line_spread", network.line_spread, 1.0..=1000.0)?;
        share("network.thin_listeners", network.thin_listeners)?;
        share("network.distant", network.distant)?;
        lasts("network.distance", network.distance, Duration::ZERO)?;
        share("network.spies", network.spies)?;
        within("network.loss", network.loss, 0.0..=0.5)?;
        within("network.cores", network.cores, 0.001..=1e6)?;
        within("network.transaction_cost", network.transaction_cost, 0.0..=1e6)?;
        within("network.idle_cores", network.idle_cores, 0.0..=network.cores / 2.0)?;
        require("network.start_spread", network.start_spread <= self.warm_up, "must not be longer than `warm_up`")?;
        share("network.wrong_clocks", network.wrong_clocks)?;
        lasts("network.clock_error", network.clock_error, Duration::ZERO)?;
        within("node.outbound", node.outbound as f64, 1.0..=1000.0)?;
        within("node.max_inbound", node.max_inbound as f64, 1.0..=10_000.0)?;
        within("node.short_id_bits", node.short_id_bits.map(f64::from), 8.0..=28.0)?;
        within("node.max_upload", node.max_upload.map(|size| size.as_u64() as f64), 1e5..=1e12)?;
        lasts("node.ttl", node.ttl, Duration::from_secs(1))?;
        lasts("node.max_clock_error", node.max_clock_error, Duration::from_secs(1))?;
        share("limits.busy", limits.busy)?;
        share("limits.unaccepted", limits.unaccepted)?;
        share("limits.missing_links", limits.missing_links)?;
        within("limits.overhead", limits.overhead, 0.0..=1e6)?;
        within("limits.mean_overhead", limits.mean_overhead, 0.0..=1e6)?;
        within("limits.busiest", limits.busiest, 1.0..=1e6)?;
        within("limits.growth", limits.growth, 0.0..=100.0)?;
        within("limits.bodies_per_transaction", limits.bodies_per_transaction, 1.0..=1000.0)?;
        within("limits.storm", limits.storm, 1.0..=1000.0)?;
        within("limits.slowdown", limits.slowdown, 0.0..=100.0)?;
        share("limits.pace", limits.pace)?;
        within("limits.throughput", limits.throughput, 0.0..=1000.0)?;
        within("limits.line", limits.line, 1.0..=1000.0)?;
        within("limits.copies", limits.copies, 1.0..=1000.0)?;
        lasts("limits.heal", limits.heal, Duration::ZERO)?;
        lasts("limits.resume", limits.resume, Duration::ZERO)?;
        within("limits.drift", limits.drift, 0.0..=100.0)?;
        self.validate_load()?;
        self.validate_hostile()?;
        self.faults.iter().enumerate().try_for_each(|(index, fault)| self.validate_fault(index, fault))
    }

    fn validate_load(&self) -> Result<(), ScenarioError> {
        let load = &self.load;
        within("load.rate", load.rate, 0.0..=1e6)?;
        within("load.warm_up_rate", load.warm_up_rate, 0.0..=load.rate)?;
        let can_rise = load.ramp <= self.duration && load.warm_up_rate.is_some_and(|rate| rate >= 1.0);
        require("load.ramp", load.ramp.is_zero() || can_rise, "needs a `warm_up_rate`, and must fit in `duration`")?;
        load.gateways.iter().try_for_each(|&value| within("load.gateways", value, 0.001..=1.0))?;
        require("load.gateways", load.gateways.iter().sum::<f64>() <= 1.0, "add up to more than 1")?;
        lasts("load.failover", load.failover, Duration::ZERO)?;
        within("load.mean_size", load.mean_size as f64, 100.0..=30_000.0)?;
        within("load.skew", load.skew, 0.0..=10.0)?;
        lasts("load.patience", load.patience, Duration::ZERO)?;
        let shapes = [
            ("families", load.families),
            ("children_first", load.children_first),
            ("chains", load.chains),
            ("fan_in", load.fan_in),
            ("fan_out", load.fan_out),
            ("wallets", load.wallets),
            ("hot_keys", load.hot_keys),
        ];
        let others = [
            ("submitters", load.submitters),
            ("scatter", load.scatter),
            ("wrong_clocks", load.wrong_clocks),
            ("whole_seconds", load.whole_seconds),
            ("sent_to_three", load.sent_to_three),
        ];
        shapes.iter().chain(&others).try_for_each(|(key, value)| share(&format!("load.{key}"), *value))?;
        let shaped: f64 = shapes.iter().map(|(_, share)| share).sum();
        require("load.families", shaped <= 1.0 + 1e-9, "and the other shapes add up to more than 1")?;
        require("load.submitters", self.first_nodes(load.submitters) > 0, "leaves no node to submit to")?;
        require("load.gateway_spacing", load.gateway_spacing > 0, "must be at least 1")?;
        load.reads_every.iter().try_for_each(|&every| lasts("load.reads_every", every, Duration::from_millis(10)))?;
        let are_few = load.gateways.len().saturating_mul(load.gateway_spacing) < self.first_nodes(load.submitters);
        require("load.gateways", are_few, "must be fewer than the submitters")?;
        let refused = load.wrong_clocks > 0.0 && load.clock_error >= self.node.max_clock_error;
        require("load.clock_error", !refused, "must be less than `node.max_clock_error`, or nodes refuse the stamps")?;
        require("load.rate", self.expected_transactions() < 1e8, "makes more transactions than can be checked")?;
        if let Some(bursts) = load.bursts {
            within("load.bursts.factor", bursts.factor, 1.0..=1000.0)?;
            lasts("load.bursts.every", bursts.every, Duration::from_millis(10))?;
            require("load.bursts.lasting", bursts.lasting <= bursts.every, "must not be longer than `every`")?;
        }
        Ok(())
    }

    fn validate_hostile(&self) -> Result<(), ScenarioError> {
        let hostile = &self.hostile;
        within("hostile.share", hostile.share, 0.0..=0.95)?;
        within("hostile.pace", hostile.pace, 0.1..=1000.0)?;
        share("hostile.stuffing", hostile.stuffing)?;
        require("hostile.ways", !hostile.ways.is_empty(), "must name at least one")?;
        require("hostile.share", !hostile.siege || hostile.share == 0.0, "and `siege` exclude each other")?;
        let can_turn = hostile.ways.iter().all(|way| way.can_turn());
        require("hostile.turn", !hostile.turn || can_turn, "needs ways that relay real transactions")?;
        let has_way_out = self.network.listening * self.network.nodes as f64 >= 2.0;
        require("hostile.siege", !hostile.siege || has_way_out, "needs a listener beside the victim")
    }

    fn validate_fault(&self, index: usize, fault: &Fault) -> Result<(), ScenarioError> {
        let key = |name| format!("fault.{index}.{name}");
        lasts(&key("at"), fault.at, Duration::ZERO)?;
        lasts(&key("lasting"), fault.lasting, Duration::from_millis(100))?;
        fault.every.map_or(Ok(()), |every| lasts(&key("every"), every, Duration::from_millis(100)))?;
        // What a thin uplink holds back may still be leaving it when the load has stopped.
        let end = self.duration + if fault.kind == FaultKind::ThinUplink { self.drain } else { Duration::ZERO };
        require(&key("lasting"), fault.at + fault.lasting <= end, "takes the fault beyond `duration`")?;
        require(&key("count"), fault.share.is_none() || fault.count.is_none(), "and `share` exclude each other")?;
        let (kind, unit) = (fault.kind.name(), fault.kind.unit());
        let needed =
            unit.map_or(format!("means nothing for {kind}"), |unit| format!("is needed for {kind}, in {unit}"));
        require(&key("degree"), fault.degree.is_some() == unit.is_some(), &needed)?;
        let degrees = match fault.kind {
            FaultKind::ClockJump => -TIME_MAX.as_secs_f64()..=TIME_MAX.as_secs_f64(),
            FaultKind::PartialPartition => 0.0..=1.0,
            FaultKind::LongPaths => 0.0..=60.0,
            FaultKind::Surge => 1.0..=1000.0,
            FaultKind::AbusiveClients => 1.0..=10_000.0,
            _ => 0.1..=1e6,
        };
        within(&key("degree"), fault.degree, degrees)?;
        let is_plain = fault.every.is_none() && fault.share.is_none() && fault.count.is_none();
        require(&key("kind"), is_plain || fault.kind != FaultKind::Surge, "is a surge, which strikes all nodes once")?;
        require(&key("gateway"), !fault.gateway || !self.load.gateways.is_empty(), "needs `load.gateways`")?;
        // A partition needs a node on its other side.
        let most = self.network.nodes - usize::from(fault.kind.is_partition());
        within(&key("count"), fault.count.map(|count| count as f64), 1.0..=most as f64)?;
        share(&key("share"), fault.share)?;
        let struck = fault.share.map_or(1, |share| self.first_nodes(share));
        require(&key("share"), (1..=most).contains(&struck), &format!("is {struck} nodes, and must be 1 to {most}"))
    }

    /// How many nodes a share of them is.
    pub(crate) fn first_nodes(&self, share: f64) -> usize {
        (share * self.network.nodes as f64).round() as usize
    }
}

fn wrong(key: &str, problem: &str) -> ScenarioError {
    ScenarioError::Value { key: key.into(), line: None, problem: problem.into() }
}

pub(crate) fn require(key: &str, holds: bool, problem: &str) -> Result<(), ScenarioError> {
    if holds { Ok(()) } else { Err(wrong(key, problem)) }
}

fn within(key: &str, value: impl Into<Option<f64>>, range: RangeInclusive<f64>) -> Result<(), ScenarioError> {
    let Some(value) = value.into() else { return Ok(()) };
    require(key, range.contains(&value), &format!("is {value}, and must be from {} to {}", range.start(), range.end()))
}

fn share(key: &str, value: impl Into<Option<f64>>) -> Result<(), ScenarioError> {
    within(key, value, 0.0..=1.0)
}

fn lasts(key: &str, time: Duration, least: Duration) -> Result<(), ScenarioError> {
    require(key, (least..=TIME_MAX).contains(&time), &format!("is {time:?}, and must be from {least:?} to 30 days"))
}

fn line_of(text: &str, key: &str) -> Option<usize> {
    let document = Document::parse(text).ok()?;
    let item = key.split('.').try_fold(document.as_item(), |item, part| match part.parse::<usize>() {
        Ok(index) => item.get(index),
        Err(_) => item.get(part),
    })?;
    Some(text[..item.span()?.start].matches('\n').count() + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn complaint(text: &str, overrides: &[&str]) -> String {
        let overrides: Vec<_> = overrides.iter().map(|change| change.parse().unwrap()).collect();
        Scenario::parse(text, &overrides).unwrap_err().to_string()
    }

    #[test]
    fn mistakes_are_named_with_their_lines() {
        let unknown = complaint("[load]\nrate = 5\nraet = 7\n", &[]);
        assert!(unknown.contains("line 3") && unknown.contains("unknown field `raet`"), "{unknown}");
        assert!(complaint("\nduration = 'soon'", &[]).contains("line 2"));
        assert_eq!(complaint("[load]\n\nscatter = 2", &[]), "line 3: `load.scatter` is 2, and must be from 0 to 1");
        assert_eq!(complaint("load.rate = nan", &[]), "line 1: `load.rate` is NaN, and must be from 0 to 1000000");
        let late = complaint("[[fault]]\nkind = 'kill'\nat = '50s'\nlasting = '20s'", &[]);
        let vague = complaint("fault = [{ kind = 'slow-disk', lasting = '1s' }]", &[]);
        assert_eq!(vague, "`fault.0.degree` is needed for slow-disk, in Mbit/s");
        assert_eq!(late, "line 4: `fault.0.lasting` takes the fault beyond `duration`");
    }

    #[test]
    fn overrides_change_keys_and_add_them() {
        let text = "[load]\nrate = 5\n[[fault]]\nkind = 'partition'\nlasting = '5s'\nshare = 0.5";
        let changes = ["load.rate=70", "duration=20s", "node.upstream=0", "fault.0.share=0.1"];
        let scenario = Scenario::parse(text, &changes.map(|change| change.parse().unwrap())).unwrap();
        assert_eq!((scenario.load.rate, scenario.duration.as_secs()), (70.0, 20));
        assert_eq!((scenario.node.upstream, scenario.faults[0].share), (Some(0), Some(0.1)));

        assert_eq!(complaint(text, &["fault.1.share=0.1"]), "`fault.1.share` is not in the scenario");
        assert!(complaint(text, &["load.rate=-1"]).starts_with("`load.rate` is -1"), "the file's line is not to blame");
        assert!(complaint(text, &["lode.rate=1"]).contains("unknown field `lode`"));
    }
}
