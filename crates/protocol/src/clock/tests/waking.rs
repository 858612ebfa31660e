//! What a node does on the signs that its machine has been frozen.

use super::*;
use crate::Address;

/// Its three outbound peers have long agreed with it.
fn watched() -> Bench {
    let mut bench = Bench::start(0, None);
    bench.clock.waking.is_watched = true;
    bench.set_peers(&[0; 3], &[]);
    bench.run(15);
    bench.peers.clear();
    bench
}

fn address(peer: u64) -> Address {
    format!("192.0.2.{peer}:7400").parse().unwrap()
}

impl Bench {
    fn reset_links(&mut self, count: u64) {
        for link in 0..count {
            self.clock.link_down(LinkId(link));
            self.clock.waking.reset(self.clock.running(), Some(address(link)), link + 1 == count);
        }
    }

    fn fail_dials(&mut self, peers: Range<u64>, was_refused: bool) -> Option<Busy> {
        peers.for_each(|peer| self.clock.waking.dial_failed(self.clock.running(), &address(peer), was_refused));
        self.clock.refusal()
    }

    fn hear(&mut self, link: u64, error_ms: i64) -> Option<Busy> {
        self.clock.heard(LinkId(link), Voter::Chosen(LinkId(link)), self.time_ms(error_ms), Keeping::No);
        self.clock.refusal()
    }
}

/// L10.
#[test]
fn after_its_links_are_reset_a_node_accepts_nothing_until_a_redial_has_told_it_the_time() {
    for (error_ms, refusal) in [(0, None), (HOUR_MS, Some(Busy::ClockAstray))] {
        let mut bench = watched();
        bench.reset_links(3);
        assert_eq!(bench.fail_dials(0..3, false), Some(Busy::LinksReset));
        assert_eq!(bench.hear(3, error_ms), refusal);
    }
}

#[test]
fn or_until_each_redial_has_failed() {
    for (links, seconds, was_refused) in [(3, 1, false), (3, 0, true), (1, 0, false)] {
        let mut bench = watched();
        bench.reset_links(links);
        bench.run(seconds);
        assert_eq!(bench.fail_dials(1..links, was_refused), Some(Busy::LinksReset));
        assert_eq!(bench.fail_dials(0..1, was_refused), None);
    }
}

/// L85. One of the old peers may have been frozen too.
#[test]
fn votes_from_before_a_later_time_was_told_do_not_overrule_it() {
    let mut bench = watched();
    assert_eq!(bench.hear(3, HOUR_MS), Some(Busy::ClockContested));
    bench.run(9);
    assert_eq!([bench.hear(0, 0), bench.hear(0, 0)], [Some(Busy::ClockContested); 2]);
    assert_eq!(bench.hear(1, 0), None);
}

/// L85.
#[test]
fn nor_if_a_dialler_has_told_it() {
    let mut bench = watched();
    for (link, error_ms) in [(3, HOUR_MS), (4, 0), (5, 0)] {
        bench.clock.heard(LinkId(link), Voter::Inbound, bench.time_ms(error_ms), Keeping::No);
    }
    assert_eq!([bench.hear(0, 0), bench.hear(1, 0)], [Some(Busy::ClockContested), None]);
}

/// T230.
#[test]
fn such_a_word_ends_when_the_clock_is_put_right_or_the_dead_links_have_closed() {
    for (error_ms, seconds) in [(15_000, 1), (0, 13)] {
        let mut bench = watched();
        assert_eq!(bench.hear(3, 15_000), Some(Busy::ClockContested));
        (0..4).for_each(|link| bench.clock.link_down(LinkId(link)));
        bench.error_ms = error_ms;
        bench.run(seconds);
        assert_eq!(bench.clock.refusal(), None);
    }
}

#[test]
fn a_peer_that_has_been_overruled_cannot_stop_the_node_again_by_changing_its_word() {
    let mut bench = watched();
    for (link, error_ms) in [(3, HOUR_MS), (0, 0), (1, 0), (3, 0)] {
        bench.hear(link, error_ms);
    }
    assert_eq!(bench.hear(3, HOUR_MS), None);
}
