//! Asks each node as a client does: for all that it lacks and may not deny, and in the end for what nobody has.

use fixedbitset::FixedBitSet as Set;
use tidewire_transaction::TransactionId;

use super::{HEAL, Judge, Life, Node, Rule, SILENCE, in_at_least};
use crate::network::{Answer, Form, Network, Question};

/// How often a node that lacks nothing is asked for what nobody has.
const PROBE_INTERVAL: u64 = 4000;

impl Judge<'_> {
    pub(super) fn judge_answers(&mut self, network: &mut Network, duties: &[Vec<(Rule, Set)>]) {
        for (node, duties) in duties.iter().enumerate() {
            let all = duties.iter().map(|it| it.1.clone()).chain([self.sought_by_payees(network, node)]);
            let all = in_at_least(1, all.collect());
            if self.life(node) == Life::Running && !all.is_clear() {
                self.has_asked |= network.look_for(node, all.ones().map(|it| *self.payments[it].0.id()));
            }
        }
        let denials = network.take_denials();
        for denial in &denials {
            if let Some(rule) = self.broken_by(network, denial) {
                self.fail(rule, denial.node, deed(denial.form), &Set::from_iter([self.places[&denial.id]]));
            }
        }
        for (node, duties) in duties.iter().enumerate() {
            let denials = || denials.iter().filter(|it| it.node == node);
            let denied = Set::from_iter(denials().map(|it| self.places[&it.id]));
            let is_ready = self.nodes[node].is_ready;
            match duties.iter().find(|(rule, set)| !set.is_disjoint(&denied) || is_ready && self.must_wait(node, *rule))
            {
                Some((_, set)) if set.is_disjoint(&denied) => self.fail(Rule::Ready, node, "is ready without", set),
                Some((rule, set)) => {
                    let what = deed(denials().map(|it| it.form).min().unwrap_or(Form::NotFound));
                    self.fail(*rule, node, what, &(set & &denied))
                }
                None => {}
            }
        }
    }

    /// Whether a duty keeps a node from being ready as well.
    fn must_wait(&self, node: usize, rule: Rule) -> bool {
        let Node { lapses, gaining, .. } = &self.nodes[node];
        match rule {
            Rule::Lapse => lapses.iter().flatten().all(|it| self.now - it.ended_at < HEAL - SILENCE),
            _ => rule == Rule::Stale && gaining.1 - gaining.0 > SILENCE && gaining.1 == self.now,
        }
    }

    /// Whether a node denies what nobody has, and gives a digest of everything. One that lacks a payment is not asked, since
    /// that might fetch what the repair has left.
    pub(super) fn gives_answers(&mut self, network: &mut Network, node: usize) -> bool {
        let it = &mut self.nodes[node];
        if self.now < self.quiet_at || !self.alive.is_subset(&it.held) {
            return true;
        }
        if it.probes.is_empty() && self.now >= it.probed_at + PROBE_INTERVAL {
            let id = TransactionId { created_ms: network.now_ms() - self.now % 30_000, hash: [node as u8; 32] };
            it.probes = [Question::Id(id), Question::Digest(0..u64::MAX)].map(|it| network.ask(node, it)).into();
            (it.probed_at, it.was_probe_refused) = (self.now, false);
        }
        it.probes.retain(|&ticket| {
            network.answer(ticket).inspect(|&answer| it.was_probe_refused |= answer != Answer::Denied).is_none()
        });
        if it.probes.is_empty() {
            it.gives_answers = !it.was_probe_refused;
        }
        it.gives_answers
    }
}

fn deed(form: Form) -> &'static str {
    match form {
        Form::Digest => "gives a digest without",
        Form::Status => "says that it is not partial without",
        Form::NotFound => "denies",
    }
}
