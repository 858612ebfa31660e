//! x
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::Entry;

use crate::links::{Links, Peer};
use crate::measure::Rate;
use crate::{Instant, NodeKey};
use super::watch::witnesses;

pub fn knob(name: &str, default: f64) -> f64 {
    static K: std::sync::OnceLock<Vec<(String, f64)>> = std::sync::OnceLock::new();
    let all = K.get_or_init(|| std::env::var("K").unwrap_or_default().split(',').filter_map(|it| it.split_once('=')).map(|(a, b)| (a.into(), b.parse().unwrap())).collect());
    all.iter().find(|it| it.0 == name).map_or(default, |it| it.1)
}
fn secs(name: &str, default: f64) -> Duration { Duration::from_secs_f64(knob(name, default)) }

const MARK_EVERY: Duration = Duration::from_millis(500);
const MARKS_MAX: usize = 7200;

pub(crate) struct Arrears {
    marks: VecDeque<(u64, Instant, u64)>,
    accepted: u64,
    lags: BTreeMap<NodeKey, Lag>,
    sent: Rate,
    sent_lately: Rate,
    line: Option<f64>,
    balance: f64,
    short_until: Instant,
    ticked_at: Instant,
    is_jammed: bool,
    traced: Instant,
}

#[derive(Default)]
struct Lag {
    seen_at: Instant,
    spell_ends_at: Instant,
    gap: u64,
    last_gap: Option<u64>,
    is_losing: bool,
    credit: f64,
    base: u64,
    spells: u32,
}

impl Default for Arrears {
    fn default() -> Self {
        let (marks, accepted, lags, line, balance, short_until, ticked_at, is_jammed, traced) = Default::default();
        Self { marks, accepted, lags, sent: Rate::new(secs("fast", 3.0)), sent_lately: Rate::new(secs("slow", 10.0)), line, balance, short_until, ticked_at, is_jammed, traced }
    }
}

impl Arrears {
    pub fn accepted(&mut self, now: Instant, entry: &Entry) {
        if self.marks.back().is_none_or(|&(position, at, _)| now - at >= MARK_EVERY && position < entry.position) {
            self.marks.drain(..self.marks.len().saturating_sub(MARKS_MAX));
            self.marks.push_back((entry.position, now, self.accepted));
        }
        self.accepted += u64::from(entry.size);
        if self.applies(now) { self.lags.values_mut().filter(|lag| lag.is_losing).for_each(|lag| lag.credit -= f64::from(entry.size)); }
    }

    pub fn sent(&mut self, now: Instant, bytes: usize) {
        self.sent.add(now, bytes);
        self.sent_lately.add(now, bytes);
    }

    pub fn pulled(&mut self, now: Instant, peer: NodeKey, position: u64, bytes: usize) {
        let Some(&(_, at, before)) = self.marks.get(self.marks.partition_point(|it| it.0 <= position).saturating_sub(1)) else { return };
        if now - at > secs("late", 5.0) {
            let lag = self.lags.entry(peer).or_insert(Lag { spell_ends_at: now + secs("spell", 10.0), ..Lag::default() });
            (lag.seen_at, lag.gap) = (now, lag.gap.max(self.accepted - before));
        }
        if let Some(lag) = self.lags.get_mut(&peer).filter(|lag| lag.is_losing) {
            lag.credit += knob("share", 0.0) * bytes as f64;
        }
    }

    pub fn tick(&mut self, now: Instant, links: &Links, is_short: bool, usual: f64) {
        let elapsed = (now - std::mem::replace(&mut self.ticked_at, now)).as_secs_f64();
        self.lags.retain(|_, lag| now - lag.seen_at < secs("life", 20.0));
        for lag in self.lags.values_mut().filter(|lag| now >= lag.spell_ends_at && lag.gap > 0) {
            lag.spells += 1;
            if lag.spells <= knob("first", 2.0) as u32 { lag.base = lag.base.max(lag.gap); } else {
                lag.is_losing |= lag.gap as f64 > (knob("grow", 1.5) - knob("fall", 0.1) * (lag.spells as f64 - knob("first", 2.0))) * lag.base as f64;
            }
            (lag.last_gap, lag.spell_ends_at) = (Some(std::mem::take(&mut lag.gap)), now + secs("spell", 10.0));
        }
        let is_losing = |peer: &Peer| self.lags.get(&peer.link.key).is_some_and(|lag| lag.is_losing);
        let queues = |peer: &Peer| peer.round_trip().smoothed() > peer.round_trip().shortest() + secs("queue", 0.05);
        let late = witnesses(links).filter(|peer| self.lags.contains_key(&peer.link.key)).count();
        if is_short || witnesses(links).all(queues) && 2 * late >= witnesses(links).count() {
            self.short_until = now + secs("short", 10.0);
        }
        if !self.lags.values().any(|lag| lag.is_losing) {
            (self.line, self.balance) = (None, 0.0);
        } else if now < self.short_until {
            self.line = Some(self.line.unwrap_or(0.0).max(self.sent_lately.per_second(now)));
        }
        if !witnesses(links).any(is_losing) { self.balance += usual * elapsed; }
        let (most, pay) = (knob("save", 2.0) * self.line.unwrap_or(0.0), std::mem::take(&mut self.balance));
        self.lags.values_mut().for_each(|lag| lag.credit = if now - lag.seen_at > secs("bind", 8.0) { most } else { (lag.credit + pay).min(most) });
        let is_stuck = |peer: &Peer| peer.link.heard_at - peer.read_until > secs("jam", 18.0) && now - peer.link.heard_at < secs("heard", 4.0);
        self.is_jammed = witnesses(links).next().is_some() && witnesses(links).all(is_stuck);
        if knob("tr", 0.0) > 0.0 && self.accepted > 0 && now - self.traced > Duration::from_secs(6) { self.traced = now;
            print!("  T short{} line{:?} sent{:.0} bal{:.0} jam{} ", is_short as u8, self.line.map(|it| it as u64), self.sent.per_second(now), self.balance, self.is_jammed as u8);
            for (_, p) in links.iter() { let r = p.round_trip(); print!(" [{} {}/{} r{} {:?}]", if p.is_outbound() {'o'} else {'i'}, r.shortest().as_millis(), r.smoothed().as_millis(), (now-p.read_until).as_secs(), self.lags.get(&p.link.key).map(|l| (l.gap/1000, l.last_gap.unwrap_or(0)/1000, l.is_losing as u8)).unwrap_or_default()); } println!();
        }
    }

    fn applies(&self, now: Instant) -> bool {
        self.line.is_some_and(|line| self.sent.per_second(now) > knob("full", 0.5) * line)
    }

    pub fn is_on(&self) -> bool { self.line.is_some() }

    pub fn turns_clients_away(&self, now: Instant) -> bool {
knob("off",0.0)==0.0 && (self.is_jammed || self.applies(now) && self.lags.values().any(|lag| lag.is_losing && lag.credit < 0.0))
    }
}
