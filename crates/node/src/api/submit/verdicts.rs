//! From the protocol's verdicts to what a client is told.

use std::collections::BTreeSet;
use tidewire_protocol::{Busy, Verdict};
use tidewire_store::Shortage;
use tidewire_transaction::TransactionId;
use tokio::time::timeout_at;

use super::{Outset, Submitter};
use crate::api::answer::{Answer, Cause, Code, Problem, blames_the_clock};
use crate::api::confirm::Grounds;
use crate::api::{Api, NOT_CAUGHT_UP, stopping};
use crate::driver::{Judgement, Synced};
use crate::milestones::CaughtUp;

impl Api {
    /// The answers to so many transactions.
    pub(super) async fn read_judgement(
        &self,
        Submitter { credentials, terms, .. }: &Submitter,
        (mut judgement, count): (Result<Judgement, Problem>, usize),
        outset: &Outset,
        grounds: &mut Grounds,
    ) -> Vec<Answer> {
        // The answers stay covered while they are confirmed.
        let _loan = judgement.as_mut().map(|it| it.loan.take()).ok();
        let mut answers = match judgement {
            Ok(judgement) if terms.is_import => self.import_answers(judgement, grounds),
            Ok(mut judgement) => {
                let mut unknown = BTreeSet::new();
                if judgement.verdicts.iter().any(|(_, it)| matches!(it, Verdict::Clock(_) | Verdict::MissingParents(_)))
                {
                    let deny = async {
                        unknown = self.unknown_to_peers(&judgement.verdicts, outset.caught_up).await;
                        self.blame_aged_stamps(&mut judgement.verdicts, outset.caught_up, &unknown).await;
                    };
                    _ = Box::pin(timeout_at(outset.deadline, deny)).await;
                }
                self.answers(judgement, outset.caught_up, &unknown, grounds)
            }
            // A driver that has not answered may have taken some, so the batch cannot be refused as a whole.
            Err(problem) => vec![problem.into(); count],
        };
        self.confirm(grounds, &mut answers).await;
        if !credentials.are_good_under(&self.tokens.get()) {
            let busy = answers.iter_mut().filter(|it| matches!(it, Answer::Refused(it) if it.code() == Code::Busy));
            busy.for_each(|it| {
                *it = Problem::busy("the token has been replaced meanwhile, or has lost its scope").into()
            });
        }
        answers
    }

    /// `clock` goes before `missing_parents` if a stamp has grown too old in its wait. That denies the transaction, so it takes
    /// what a 404 does: a peer may have brought it since its verdict.
    async fn blame_aged_stamps(
        &self,
        verdicts: &mut [(TransactionId, Verdict)],
        caught_up_before: CaughtUp,
        unknown: &BTreeSet<TransactionId>,
    ) {
        let (time_ms, caught_up) = (self.clock.unix_ms(), self.caught_up());
        let aged = verdicts.iter().filter(|(id, it)| matches!(it, Verdict::MissingParents(_)) && unknown.contains(id));
        let mut ids: BTreeSet<_> = aged.map(|(id, _)| *id).collect();
        if ids.is_empty() {
            return;
        }
        let pool = self.pool.clone();
        let absent = self.search(move || {
            let is_whole = |stamp| caught_up_before.holds_at(stamp, &pool) && caught_up.holds_at(stamp, &pool);
            ids.retain(|id| matches!(pool.get(id), Ok(None)) && is_whole(id.created_ms));
            ids
        });
        if let Ok(absent) = absent.await {
            verdicts.iter_mut().filter(|(id, _)| absent.contains(id)).for_each(|(_, it)| *it = Verdict::Clock(time_ms));
        }
    }

    fn answers(
        &self,
        judgement: Judgement,
        caught_up: CaughtUp,
        unknown: &BTreeSet<TransactionId>,
        grounds: &mut Grounds,
    ) -> Vec<Answer> {
        let Judgement { verdicts, synced, repeats, unconfirmed, .. } = judgement;
        let durable = durability(synced);
        grounds.repeats.extend(repeats);
        // The clock may have leapt since the batch was taken, and the verdict would then be by the wrong one.
        let may_lack = |stamp| [caught_up, self.caught_up()].iter().any(|it| !it.holds_at(stamp, &self.pool));
        let mut last_busy = None;
        let answers = verdicts.into_iter().map(|(id, verdict)| match verdict {
            Verdict::Busy(reason) if unconfirmed.contains(&id) => Problem::busy(reason).into(),
            Verdict::Busy(reason) => {
                last_busy.take_if(|(earlier, _)| *earlier != reason);
                last_busy.get_or_insert_with(|| (reason, self.answer(id, verdict, &durable))).1.clone()
            }
            // `clock` would tell the wallet to pay again.
            Verdict::Clock(time_ms) if self.may_be_repeat(&id, time_ms) && may_lack(id.created_ms) => {
                Problem::busy(format_args!("{NOT_CAUGHT_UP}, so it cannot tell whether this is a repeat"))
                    .because(Cause::MayBeRepeat)
                    .into()
            }
            Verdict::Clock(time_ms) if self.may_be_repeat(&id, time_ms) && !unknown.contains(&id) => {
                Problem::busy("a peer holds this already, or has not said whether it does; send the same bytes again")
                    .because(Cause::MayBeRepeat)
                    .into()
            }
            // It was on the disk before the sync that the others waited for.
            Verdict::Held if grounds.repeats.contains(&id) => self.answer(id, verdict, &Ok(())),
            verdict => self.answer(id, verdict, &durable),
        });
        answers.collect()
    }

    /// Here `clock` says that a stamp has expired or is far ahead. That denies nothing, and no wallet acts on it.
    fn import_answers(&self, judgement: Judgement, grounds: &mut Grounds) -> Vec<Answer> {
        let durable = durability(judgement.synced);
        grounds.repeats.extend(judgement.repeats);
        let answers = judgement.verdicts.into_iter().map(|(id, verdict)| match verdict {
            Verdict::Busy(reason) if judgement.unconfirmed.contains(&id) => Problem::busy(reason).into(),
            Verdict::Clock(time_ms) => Problem::outside_lifetime(id.created_ms, time_ms).into(),
            Verdict::Held if grounds.repeats.contains(&id) => self.answer(id, verdict, &Ok(())),
            verdict => self.answer(id, verdict, &durable),
        });
        answers.collect()
    }

    fn answer(&self, id: TransactionId, verdict: Verdict, durable: &Result<(), Problem>) -> Answer {
        Answer::from(match (verdict, durable) {
            (Verdict::Held, Ok(())) => return Answer::accepted(id, self.relay.lifetime.expires_at_ms(id.created_ms)),
            (Verdict::Held, Err(problem)) => problem.clone(),
            (Verdict::Invalid(rule), _) => rule.into(),
            (Verdict::Clock(time_ms), _) => Problem::clock(id.created_ms, time_ms),
            (Verdict::Busy(_), _) if self.milestones.stops_by().is_some() => stopping().because(Cause::NotStored),
            (Verdict::Busy(reason @ Busy::TimeUntold), _) => {
                Problem::not_stored(self.milestones.why_untold().unwrap_or_else(|| reason.to_string()))
            }
            (Verdict::Busy(reason), _) if blames_the_clock(reason) => {
                Problem::busy(reason).because(Cause::ClockRefuted)
            }
            (Verdict::Busy(reason), _) => Problem::not_stored(reason),
            (Verdict::MissingParents(missing), _) => Problem::missing_parents(missing),
        })
    }
}

fn durability(synced: Synced) -> Result<(), Problem> {
    match synced {
        Synced::Done => Ok(()),
        Synced::Failed(error) => Err(Problem::busy(error)),
        Synced::Overdue => Err(Problem::busy(Shortage::DiskSlow)),
        Synced::Unpledged(kind) => Err(Problem::busy(format_args!("the node cannot write in its folder: {kind}"))),
        Synced::NotTried => Err(Problem::busy(Busy::NoRoom)),
    }
}
