//! What a page says, for reports that are made to order from one that is kept.

use tidewire_charts::page;
use tidewire_scenario::report::{Backlog, Heal, Quantile, Spread, Verdict};
use tidewire_scenario::{FaultKind, Outcome, Report};

/// A simulated run through a partition that kept every promise.
fn run(outbound: usize, overhead: f64) -> Report {
    let mut report: Report =
        serde_json::from_str(include_str!("../../../results/archive/heal/partition.json")).unwrap();
    report.outcome = Outcome::Pass;
    report.verdicts = vec![verdict("complete", true)];
    report.scenario.node.outbound = outbound;
    report.links_possible = outbound * report.scenario.network.nodes;
    (report.costs.listeners.overhead, report.costs.dial_only.overhead) = (Some(overhead), Some(overhead));
    report
}

fn real(mut report: Report) -> Report {
    report.driver.insert("cores busy, %".into(), 50.0);
    report
}

fn verdict(promise: &str, kept: bool) -> Verdict {
    Verdict { promise: promise.into(), kept, detail: format!("the evidence on {promise}") }
}

/// All that comes before the first chart, without its tags.
fn first_screen(runs: &[Report]) -> String {
    let page = page(runs).unwrap();
    let top = between(&page, "<body>", "<h2>Delivery time");
    top.split('<').map(|part| part.split_once('>').map_or(part, |(_, text)| text)).collect()
}

fn between<'a>(text: &'a str, start: &str, end: &str) -> &'a str {
    text.split_once(start).expect(start).1.split_once(end).expect(end).0
}

#[track_caller]
fn expect(text: &str, present: &[&str], absent: &[&str]) {
    present.iter().for_each(|words| assert!(text.contains(words), "no {words:?} in {text}"));
    absent.iter().for_each(|words| assert!(!text.contains(words), "{words:?} in {text}"));
}

#[test]
fn more_links_get_a_yes_only_if_growth_and_every_promise_are_kept() {
    let yes = first_screen(&[run(32, 5.5), run(8, 5.0)]);
    expect(&yes, &["from 8 to 32 links?", "Yes", "5.00 B5.50 B+10.0%"], &["BROKEN"]);

    expect(&first_screen(&[run(8, 5.0), run(32, 7.0)]), &["Not on this", "BROKEN growth: 40.00%"], &["Yes"]);

    let late = Report { outcome: Outcome::Fail, verdicts: vec![verdict("delivery", false)], ..run(32, 5.0) };
    expect(&first_screen(&[run(8, 5.0), late]), &["BROKEN delivery: the evidence on delivery · 32 links"], &["Yes"]);

    let unmeasured = Report { costs: Default::default(), ..run(32, 5.0) };
    expect(&first_screen(&[run(8, 5.0), unmeasured]), &["No answer"], &["Yes"]);
}

#[test]
fn a_network_too_small_for_the_links_answers_nothing() {
    let crowded = Report { links_possible: run(8, 5.0).links_possible, ..run(32, 5.0) };
    expect(&first_screen(&[run(8, 5.0), crowded]), &["No answer", "too few listeners"], &["Yes", "growth"]);
}

#[test]
fn growth_is_not_judged_between_runs_that_differ_in_more_than_links() {
    let mut lighter = run(32, 5.0);
    lighter.scenario.load.rate = 12.0;
    for other in [lighter.clone(), real(run(32, 5.0)), run(8, 5.0)] {
        expect(&first_screen(&[run(8, 5.0), other]), &["2 runs side by side"], &["Yes", "growth"]);
    }
    let page = page(&[run(8, 5.0), lighter]).unwrap();
    expect(between(&page, "They differ in", "</table>"), &["load.rate", "node.outbound"], &["network.nodes"]);
}

#[test]
fn a_simulated_run_says_so_first() {
    assert!(first_screen(&[run(8, 5.0)]).starts_with("Simulated "));
    assert!(first_screen(&[real(run(8, 5.0)), run(8, 5.0)]).starts_with("Simulated: Run 2 "));
    expect(&first_screen(&[real(run(8, 5.0))]), &["real processes", "Pass"], &["imulated", "Overloaded"]);
}

#[test]
fn a_run_that_its_machines_let_down_says_so_first_and_answers_nothing() {
    let cases =
        [(Outcome::Overloaded, "Overloaded"), (Outcome::Fail, "Overloaded"), (Outcome::Incomplete, "Incomplete")];
    for (outcome, notice) in cases {
        let short = Report { outcome, overloads: vec!["timers were late".into()], ..run(32, 5.5) };
        let runs = [real(run(8, 5.0)), real(short)];
        assert!(first_screen(&runs).starts_with(&format!("{notice}: 32 links")));
        expect(&first_screen(&runs), &["timers were late"], &["Yes", "growth", "+10.0%"]);
        expect(&page(&runs).unwrap(), &["<s>5.50 B</s>"], &["<s>5.00 B</s>"]);
    }
}

#[test]
fn no_text_of_a_report_becomes_markup_and_nothing_is_fetched() {
    let attack = || "</title></pre></svg>\"><script>".to_owned();
    let mut report =
        Report { outcome: Outcome::Fail, command: Some(attack()), overloads: vec![attack()], ..run(8, 5.0) };
    report.verdicts.push(verdict(&attack(), false));
    report.costs.overhead_by_kind.insert(attack(), 1.0);
    (report.scenario.title, report.scenario.node.extra_flags) = (attack(), vec![attack()]);
    for runs in [vec![report.clone()], vec![report, run(8, 5.0)]] {
        expect(&page(&runs).unwrap(), &["&lt;script&gt;"], &["<script", "src=", "href=", "url(", "@import"]);
    }
}

#[test]
fn a_fault_is_shaded_from_where_the_backlog_rises_to_where_it_falls() {
    let mut report = run(8, 5.0);
    (report.heals[0].from_seconds, report.heals[0].until_seconds) = (20.0, 70.0);
    report.backlog = [(0.0, 0), (20.0, 0), (70.0, 900), (80.0, 0)]
        .map(|(seconds, worst)| Backlog { seconds, mean: 0.0, worst })
        .into();
    let page = page(&[report]).unwrap();
    let chart = between(&page, "<h2>Backlog", "</svg>");
    let shade = |attribute| between(between(chart, "<rect", "/>"), attribute, "\"").parse::<i32>().unwrap();
    let points = between(between(chart, "stroke=\"#0072B2\"", "/>"), "points=\"", "\"").split_whitespace();
    let xs: Vec<i32> = points.map(|point| point.split_once(',').unwrap().0.parse().unwrap()).collect();
    assert_eq!([shade(" x=\""), shade(" x=\"") + shade(" width=\"")], xs[1..3]);
    assert!(chart.contains("partition"));
}

#[test]
fn many_faults_are_all_marked_and_each_kind_is_named_once() {
    let mut report = run(8, 5.0);
    let kinds = [FaultKind::Kill, FaultKind::Pause].repeat(10);
    report.heals = kinds.into_iter().map(|kind| Heal { kind, ..report.heals[0].clone() }).collect();
    let page = page(&[report]).unwrap();
    let chart = between(&page, "<h2>Backlog", "</svg>");
    assert_eq!(["<rect", "kill", "pause"].map(|text| chart.matches(text).count()), [20, 1, 1]);
}

#[test]
fn never_is_still_never_after_json() {
    let mut times = [1.0, 2.0, f64::INFINITY];
    let mut report = run(8, 5.0);
    (report.delivery_curve, report.time_to_last_node) = (Quantile::curve(&mut times), Spread::of(times.into()));
    report.heals[0].heal_seconds = f64::INFINITY;
    let read: Report = serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap();
    expect(
        &page(&[read]).unwrap(),
        &["never arrived", "p99</td><td class=\"number\">never", "heal</td><td class=\"number\">never"],
        &["NaN"],
    );
}

#[test]
fn the_curve_runs_from_the_shortest_time_to_the_longest() {
    let curve = Quantile::curve(&mut (0..1000).rev().map(f64::from).collect::<Vec<_>>());
    assert!(curve.is_sorted_by(|one, next| one.share < next.share));
    for (share, seconds) in [(0.0, 0.0), (0.9, 900.0), (0.99, 990.0), (0.999, 999.0)] {
        assert!(curve.contains(&Quantile { share, seconds }), "{curve:?}");
    }
    assert_eq!(Quantile::curve(&mut []), []);
}

#[test]
fn a_run_in_which_nothing_happened_has_a_page_too() {
    let mut idle = run(8, 5.0);
    (idle.time_to_last_node, idle.delivery_curve, idle.costs, idle.heals, idle.backlog) = Default::default();
    expect(&page(&[idle]).unwrap(), &["No transaction was timed", "None was injected"], &["NaN"]);
    assert!(page(&[]).is_err());
}
