//! What one run tells the next about the time.

use tidewire_transaction::Lifetime;

/// Every time for which a node has evidence, as of one moment.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Evidence {
    /// What the wall clock showed.
    pub wall_ms: u64,
    /// How far deleting had come.
    pub certain_ms: u64,
    /// And hiding.
    pub expiry_ms: u64,
    /// What is held may lack a parent that is stamped before this, since that passed for expired. It is the pool's to fill in.
    pub passed_over_ms: u64,
    /// How far the wall clock may have been set forward, in all runs together.
    pub gained_ms: u64,
    /// What time it was by the wall clock's settings, and by the node's peers.
    pub testimonies: Vec<Testimony>,
    /// The clocks by which it has lately accepted.
    pub acceptances: Vec<Acceptance>,
    /// When a peer last told the node the time.
    pub told: Told,
    /// The peers that have told it since the boot had not been told themselves.
    pub is_hearsay: bool,
    /// A time service kept the clock by which it last accepted. It has been rebooted since, and the service has yet to speak.
    pub is_pool_vouched: bool,
    /// How long ago that moment was, if the machine's uptime shows it. Only a record that has been read back has this.
    pub age_ms: Option<u64>,
}

impl Evidence {
    /// How stale a driver may let its record get: well within what clocks may differ by anyway.
    pub fn lag_max_ms(lifetime: &Lifetime) -> u64 {
        (lifetime.max_clock_error_ms / 4).max(1000)
    }

    /// How far the wall clock may have been set forward since, if it now shows this. After a reboot, that includes the downtime.
    pub(crate) fn gain_until(&self, unix_ms: u64) -> u64 {
        unix_ms.saturating_sub(self.wall_ms.saturating_add(self.age_ms.unwrap_or(0)))
    }
}

/// A clock by which a node has accepted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Acceptance {
    /// What it would show, had it not been stepped since, and stood still while the machine was down.
    pub time_ms: u64,
    /// All stamps that were taken by it are earlier.
    pub before_ms: u64,
    /// For how much longer some of those are to be kept.
    pub lasts_ms: u64,
    /// Any leap of the time cuts short those from this stamp on. It is `u64::MAX` if all are confirmed.
    pub doubted_from_ms: u64,
    /// A peer has been stepped forward so far, so a leap as far cuts all short. It is `u64::MAX` if none has.
    pub peers_step_ms: u64,
}

/// When a peer last told a node the time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Told {
    /// Its stamps have had only its own clock to go by.
    #[default]
    Never,
    /// Its machine has been booted since, and may have come up with any time.
    BeforeBoot,
    /// Its steady clock has run ever since.
    SinceBoot,
}

/// One such time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Testimony {
    /// Whose word it is.
    pub source: TimeSource,
    /// What time it was by that.
    pub time_ms: u64,
    /// For how much longer that was to count, unless it was said again.
    pub lasts_ms: u64,
}

/// Whose word a time is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TimeSource {
    /// A setting of the wall clock, by which the node would have accepted.
    Own,
    /// Such a setting that a time service kept right.
    Synchronised,
    /// A time that the node has reached by leaving out a downtime. Its wall clock need never have shown that.
    Uptime,
    /// The setting by which it has last accepted, if its reckoning lagged behind that.
    Promise,
    /// Half or more of its peers' votes.
    Peers(Voters, Stance),
}

/// How a time that peers have said stands to the wall clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stance {
    /// They have said it against that clock.
    Against,
    /// They have not. It may differ now, since the clock has been stepped, or the machine has slept.
    For,
    /// The same, but it is earlier, and a reboot has come since or those who are left gainsay it. It holds back nothing but deleting.
    Left,
    /// A reboot has come since, so it shows only how early it cannot be.
    Floor,
}

/// Who took part when peers said what time it was.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Voters {
    /// If not, the node had only inbound peers.
    pub are_outbound: bool,
    /// How many outbound votes there were, or else inbound peers.
    pub count: usize,
    /// Whether most of them stood for that time, and not just half.
    pub are_most: bool,
}

impl Voters {
    /// Whether their word is as hard to outvote as the others'.
    pub(crate) fn outweigh(self, other: Self) -> bool {
        self.are_outbound == other.are_outbound && self.count >= other.count
    }
}
