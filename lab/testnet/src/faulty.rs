//! The real node on a disk and a clock that misbehave to order.
//!
//! Without root, nothing outside a process can fill its disk, move its clock or take its power. So a node that is to
//! suffer these is started as `tidewire-lab faulty-node`, which wraps the two and reads [`Order`]s from its standard input.
//! The node's own code cannot tell, and has no switch that an operator could flip by mistake.

mod disk;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewire_node::{Config, Directory, Node, POOL_FOLDER, SystemClock, WallClock};
use tidewire_scenario::Conditions;

use disk::FaultyDisk;

/// One line of JSON from the harness. The first is always a `Set`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    Set(Conditions),
    /// Drop or tear all that is not synced, and die.
    CutPower,
    /// The same, but freeze until killed, so that the system closes no connection.
    CutPowerSilently,
    /// Let the next sync that has anything to save lose it instead.
    FailSync,
}

/// Starts a node that obeys the test network on this process's standard input.
pub fn start_faulty_node(config: Config) -> Result<Node> {
    let conditions = Arc::new(Mutex::default());
    let disk = FaultyDisk::new(Directory::lock(&config.data_dir.join(POOL_FOLDER))?, conditions.clone());
    let clock = FaultyClock(conditions.clone());
    let obey_next = {
        let disk = disk.clone();
        move || {
            let line = std::io::stdin().lines().next().context("the harness has gone")??;
            match serde_json::from_str(&line).context("this command is for `tidewire-lab testnet` to run")? {
                Order::Set(new) => *conditions.lock() = new,
                Order::FailSync => disk.fail_next_sync(),
                Order::CutPower => disk.cut_power(|| _ = kill_process(getpid(), Signal::KILL))?,
                Order::CutPowerSilently => disk.cut_power(freeze)?,
            }
            anyhow::Ok(())
        }
    };
    obey_next()?;
    std::thread::spawn(move || {
        let error = std::iter::repeat_with(obey_next).find_map(Result::err);
        panic!("cannot obey the harness: {error:?}");
    });
    Ok(Node::start_on(config, Box::new(disk), Arc::new(clock))?)
}

fn freeze() {
    _ = kill_process(getpid(), Signal::STOP);
    // The signal may take a moment to reach this thread, which holds the disk still.
    loop {
        std::thread::park();
    }
}

struct FaultyClock(Arc<Mutex<Conditions>>);

impl WallClock for FaultyClock {
    fn unix_ms(&self) -> u64 {
        SystemClock.unix_ms().saturating_add_signed(self.0.lock().clock_error_ms)
    }
}
