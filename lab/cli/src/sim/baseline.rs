//! The flags that put another design in Tidewire's place.

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use tidewire_scenario::Scenario;
use tidewire_sim::Baseline;

#[derive(Args)]
#[group(id = "baseline-flags")]
#[command(next_help_heading = "Baselines")]
pub struct Flags {
    /// Run this in Tidewire's place, at its best settings. These flags and node.batch_interval change them
    #[arg(long, value_name = "DESIGN")]
    baseline: Option<Design>,
    /// The length of an ID in announcements and requests
    #[arg(long, value_name = "N", requires = "baseline")]
    id_bytes: Option<u8>,
    /// The outbound peers that an Erlay listener floods to
    #[arg(long, value_name = "N", requires = "baseline")]
    fanout: Option<usize>,
    /// How much larger Erlay makes a sketch than the last difference calls for, in percent
    #[arg(long, value_name = "N", requires = "baseline")]
    margin: Option<u16>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Design {
    /// Flooding with 32-byte IDs
    Flood,
    /// Flooding with 4-byte IDs
    FloodShort,
    /// BIP 330, with one peer a second in turn
    Erlay,
    /// BIP 330, with every peer every second
    ErlayEveryPeer,
}

impl Flags {
    /// The baseline that is asked for, if any. Its settings are added to the scenario's title, so that reports say them.
    pub fn choose(&self, scenario: &mut Scenario) -> Result<Option<Baseline>> {
        let mut baseline = match self.baseline {
            None => return Ok(None),
            Some(Design::Flood) => Baseline::flooding(32),
            Some(Design::FloodShort) => Baseline::flooding(4),
            Some(Design::Erlay) => Baseline::erlay(false),
            Some(Design::ErlayEveryPeer) => Baseline::erlay(true),
        };
        baseline.id_bytes = self.id_bytes.map_or(baseline.id_bytes, usize::from);
        baseline.batch_interval = scenario.node.batch_interval.unwrap_or(baseline.batch_interval);
        if let Some(erlay) = &mut baseline.erlay {
            erlay.fanout = self.fanout.unwrap_or(erlay.fanout);
            erlay.margin_percent = self.margin.unwrap_or(erlay.margin_percent);
        } else {
            ensure!(self.fanout.is_none() && self.margin.is_none(), "--fanout and --margin apply only to Erlay");
        }
        scenario.title = format!("{}, by {baseline}", scenario.title);
        Ok(Some(baseline))
    }
}
