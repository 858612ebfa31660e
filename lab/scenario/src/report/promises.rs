//! Telling a broken promise from a missed aim.
//!
//! Tidewire promises right answers, 10 s to the last node under a normal load, 30 s after a fault, and a growth of 30%.
//! Scenarios hold it to much more than that, and to tighter limits. Those are our own aims.

use super::Verdict;
use crate::{FaultKind, Scenario};

const DELIVERY_SECONDS: f64 = 10.0;
const HEAL_SECONDS: f64 = 30.0;
const GROWTH_PERCENT: f64 = 30.0;

impl Verdict {
    /// Whether this fails in a way that users were promised it would not.
    pub fn breaks_promise(&self, scenario: &Scenario) -> bool {
        let exceeds = |limit| self.figure().is_none_or(|figure| figure > limit);
        let is_normal_load = scenario.faults.iter().all(|fault| fault.kind != FaultKind::Surge);
        !self.kept
            && match self.promise.as_str() {
                "complete" | "order" | "bodies" | "durable" | "expiry" | "ready" | "answers" | "alive" => true,
                "delivery" | "meanwhile" | "fresh" | "others" | "victim" | "chosen" => {
                    is_normal_load && exceeds(DELIVERY_SECONDS)
                }
                "heal" | "behind" => exceeds(HEAL_SECONDS),
                "healed" => scenario.limits.heal.as_secs_f64() >= HEAL_SECONDS,
                "growth" => exceeds(GROWTH_PERCENT),
                _ => false,
            }
    }

    /// The time in seconds, or the percentage, with which the detail begins. *Never* is none.
    fn figure(&self) -> Option<f64> {
        let (number, rest) = self.detail.split_once([' ', '%'])?;
        Some(number.parse::<f64>().ok()? / if rest.starts_with("ms ") { 1e3 } else { 1.0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::Unit;

    #[test]
    fn a_tighter_limit_is_only_an_aim_until_the_promised_one_is_passed_too() {
        let breaks = |text, name, unit, value| {
            Verdict::at_most(name, "of something", unit, value, 0.1)
                .breaks_promise(&Scenario::parse(text, &[]).unwrap())
        };
        let times = [0.9, 9.9, 10.1, f64::INFINITY];
        assert_eq!(times.map(|time| breaks("", "delivery", Unit::Seconds, time)), [false, false, true, true]);
        assert_eq!(times.map(|time| breaks("", "heal", Unit::Seconds, time)), [false, false, false, true]);
        assert_eq!([0.2, 0.4].map(|growth| breaks("", "growth", Unit::Percent, growth)), [false, true]);
        assert!(!breaks("fault = [{ kind = 'surge', lasting = '9s', degree = 3 }]", "delivery", Unit::Seconds, 16.0));
        assert!(!breaks("", "overhead", Unit::Bytes, 99.0));
    }
}
