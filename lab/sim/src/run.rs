//! One run, from the first dial to the report.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_protocol::{Instant, Room, Ticket};
use tidewire_scenario::report::Backlog;
use tidewire_scenario::{ANSWER_TIMEOUT, Answer, Clients, Episode, FaultKind, Measurements, Report, Submission, Usage};

use crate::engine::Engine;
use crate::host::{Event, Host};
use crate::linking::Census;
use crate::protocol::{Protocol, Tally};
use crate::spies::Inquiry;
use crate::world::{World, instant, scenario_time};

/// At the end the checker is shown about this many of the transactions that the nodes still hold, in all.
const LISTED_MAX: usize = 1 << 22;

struct Run<'w, P: Protocol> {
    world: &'w World,
    engine: Engine<'w, P>,
    now: Instant,
    clients: Clients,
    /// With the time at which each was sent. Tickets rise with that time.
    unanswered: BTreeMap<Ticket, (Duration, Submission)>,
    tickets: u64,
    census: Option<Census>,
    inquiry: Option<Inquiry>,
    /// The faults that have yet to end, in that order.
    episodes: &'w [Episode],
    /// The nodes that have come back from a fault, and have not been ready since.
    returned: BTreeMap<usize, &'w Episode>,
}

pub(crate) fn run<P: Protocol>(
    world: &World,
    settings: &P::Settings,
    threads: usize,
    mut progress: impl FnMut(Backlog),
) -> Report {
    let (scenario, checker) = (&world.plan.scenario, &world.checker);
    let mut run = Run::<P>::new(world, settings, threads);
    let (mut now, mut links_held) = (Duration::ZERO, 0);
    let (mut tally_before, mut tally_after) = (Tally::default(), None);
    loop {
        run.advance_to(instant(now));
        let backlog = checker.sample(now, |node| run.engine.host(node).stack.traffic);
        progress(backlog);
        run.engine.visit(|_, host| host.count_refusals());
        if now == scenario.warm_up {
            tally_before = run.tally();
        }
        if Some(now) == checker.measured_until() {
            tally_after = Some(run.tally());
        }
        if now == scenario.load_end() {
            links_held = run.engine.hosts().map(|host| host.link_counts().outbound).sum();
        }
        let is_settled = run.clients.are_done() && backlog.worst == 0 && run.returned.is_empty();
        if now >= scenario.deadline() || (now > scenario.load_end() && is_settled) {
            break;
        }
        let next_second = Duration::from_secs(now.as_secs() + 1);
        now = [scenario.warm_up, scenario.load_end()].into_iter().filter(|&it| it > now).fold(next_second, Ord::min);
    }
    run.list_pools();
    let tally = tally_after.unwrap_or_else(|| run.tally());
    let received_by_kind = tally.received.since(&tally_before.received);
    let counters = tally.events.since(&tally_before.events);
    let linking = run.census.map(|census| census.finish(&world.plan, run.engine.hosts().map(Host::link_counts)));
    let cpu = tally.cpu.iter().zip(&tally_before.cpu).map(|(&after, &before)| after - before);
    let usage = cpu.map(|cpu| Usage { cpu, peak_memory: 0 }).collect();
    let origins = run.inquiry.map(|it| it.finish(world, run.engine.hosts().filter_map(|host| host.spy.as_ref())));
    let measured =
        Measurements { received_by_kind, counters, usage, links_held, linking, origins, ..Default::default() };
    checker.report(now, measured)
}

impl<'w, P: Protocol> Run<'w, P> {
    fn new(world: &'w World, settings: &'w P::Settings, threads: usize) -> Self {
        let mut engine = Engine::new(world, settings, threads);
        for episode in &world.plan.episodes {
            for &node in &episode.nodes {
                let (begin, end) = match episode.kind {
                    FaultKind::Pause => (Event::Pause, Event::Resume),
                    // Every kill here loses what was not synced.
                    kind if kind.is_restart() => (Event::Kill, Event::Start(Some(kind))),
                    FaultKind::SlowDisk | FaultKind::FullDisk => (Event::Disk(Room::Full), Event::Disk(Room::Plenty)),
                    FaultKind::ThinUplink | FaultKind::SlowLine | FaultKind::SlowCpu | FaultKind::ClockJump => {
                        (Event::Change, Event::Change)
                    }
                    _ => break,
                };
                engine.schedule(node, instant(episode.from), begin);
                engine.schedule(node, instant(episode.until), end);
            }
        }
        for spell in &world.machines.slow_disks {
            engine.schedule(spell.node, instant(spell.from), Event::Disk(spell.room));
            engine.schedule(spell.node, instant(spell.until), Event::Disk(Room::Plenty));
        }
        let clients = Clients::new(world.checker.clone());
        let clients = if P::KNOWS_ONLY_THE_CATALOG { clients.without_restamping() } else { clients };
        let (census, inquiry, episodes) = (Census::new(&world.plan), Inquiry::new(world), &world.plan.episodes);
        let (now, unanswered, returned) = Default::default();
        Self { world, engine, now, clients, unanswered, tickets: 0, census, inquiry, episodes, returned }
    }

    fn advance_to(&mut self, time: Instant) {
        while self.now < time {
            let end = time.min(self.now + self.engine.window);
            self.submit_before(end);
            for (at, ticket, answer) in self.engine.run_until(end) {
                if let Some((sent_at, submission)) = self.unanswered.remove(&ticket) {
                    if let Some(inquiry) = self.inquiry.as_mut().filter(|_| sent_at >= self.world.plan.scenario.warm_up)
                    {
                        inquiry.answered(self.world, &submission, answer);
                    }
                    self.clients.answered(scenario_time(at), submission, answer);
                }
            }
            self.now = end;
            self.give_up_waiting();
            self.watch_comebacks();
            if let Some(census) = &mut self.census {
                census.take(&self.world.plan, end, self.engine.hosts().map(Host::link_counts));
            }
        }
    }

    fn submit_before(&mut self, end: Instant) {
        while let Some(due) = self.clients.next_due().filter(|&due| instant(due) < end)
            && let Some(submission) = self.clients.poll(due)
        {
            self.tickets += 1;
            let (ticket, transaction) = (Ticket(self.tickets), submission.transaction.clone());
            self.engine.schedule(submission.node, instant(due), Event::Submitted(ticket, transaction));
            self.unanswered.insert(ticket, (due, submission));
        }
    }

    fn give_up_waiting(&mut self) {
        let now = scenario_time(self.now);
        while let Some(oldest) = self.unanswered.first_entry().filter(|it| it.get().0 + ANSWER_TIMEOUT <= now) {
            let (sent_at, submission) = oldest.remove();
            let node = submission.node;
            if !self.world.plan.episodes.iter().any(|episode| episode.stops(node, sent_at, now)) {
                self.world.checker.failed(now, node, format!("never answered {}", submission.transaction.id()));
            }
            self.clients.answered(now, submission, Answer::None);
        }
    }

    /// Between windows, since the checker compares a node with all the others.
    fn watch_comebacks(&mut self) {
        let (checker, now) = (&self.world.checker, scenario_time(self.now));
        let ended;
        (ended, self.episodes) = self.episodes.split_at(self.episodes.partition_point(|it| it.until < now));
        for episode in ended.iter().filter(|episode| episode.kind.is_stop()) {
            for &node in &episode.nodes {
                checker.returned(now, node, episode);
                self.returned.insert(node, episode);
            }
        }
        for (node, episode) in self.returned.extract_if(.., |&node, _| self.engine.host(node).is_ready()) {
            checker.ready(now, node, episode);
        }
    }

    fn tally(&self) -> Tally {
        let mut tally = Tally::default();
        self.engine.hosts().for_each(|host| host.count(&mut tally));
        tally
    }

    /// Shows the checker what the nodes still hold, so that it notices what expired too soon.
    fn list_pools(&mut self) {
        let World { plan, catalog, checker, .. } = self.world;
        let sample = (plan.topology.nodes() * catalog.transactions.len()).div_ceil(LISTED_MAX).max(1) as u32;
        let now = scenario_time(self.now);
        self.engine.visit(|node, host| {
            let ids = host.pool().into_iter().flat_map(|pool| pool.all()).map(|entry| entry.id);
            checker.listed(now, node, sample, ids.filter(|id| id.sample_number().is_multiple_of(sample)));
        });
    }
}
