//! One survey or one trade, from the asking end.

use super::SMALL_REPAIR_MAX;
use super::difference::{Elements, ROUNDS_MAX};
use super::leads::Lead;
use crate::context::Violation;
use crate::downloads::Purpose;
use crate::holdings::Holdings;
use crate::node::Node;
use crate::standing::Rank;
use crate::wire::{Answer, Claim, ExchangeId, Lane, Question, Selection};
use crate::{Event, Instant, Message, Pool, Salt, ShortId, Stretch, Unreadable};

pub(super) struct Exchange {
    id: ExchangeId,
    pub lead: Lead,
    /// The peer's, as of the last tick.
    pub rank: Rank,
    pub started_at: Instant,
    /// The bytes of its messages in both directions, transactions aside.
    pub spent: usize,
    /// The new transactions that it has brought.
    pub gained: u64,
    /// When the peer has taken too long to answer. Once transactions are coming, `Downloads` keeps the time.
    deadline: Option<Instant>,
    stage: Stage,
}

enum Stage {
    Surveying,
    Comparing {
        salt: Salt,
        elements: Elements,
        rounds: u8,
    },
    /// With how many of the transactions that it lacked were already coming in other ways.
    Fetching {
        claim: Claim,
        coming: u64,
    },
}

/// How an exchange ended.
pub(super) enum Ending {
    Surveyed(Vec<Claim>),
    /// With the peer's claim as of the trade, and how many of its transactions are still coming in other ways.
    Traded {
        claim: Claim,
        coming: u64,
    },
    Refused,
    /// The peer took too long.
    Stalled,
}

impl Exchange {
    pub fn start(node: &mut Node<impl Pool>, id: ExchangeId, lead: Lead) -> Self {
        let (stretch, context) = (lead.stretch, &mut node.context);
        let (stage, question) = if lead.calls_for_trade() {
            context.counters.count(Event::Trade, 1);
            let salt = context.new_salt();
            let mut elements = Vec::with_capacity(lead.gap.ours as usize);
            // A node that cannot read is offered more than it lacks, and takes none of it.
            let _ = node.holdings.for_each_id(stretch, |id| elements.push(salt.element(&id)));
            let elements = Elements::new(elements);
            let description = elements.describe(lead.claim.count);
            (Stage::Comparing { salt, elements, rounds: 0 }, Question::Trade { stretch, salt, description })
        } else {
            context.counters.count(Event::Survey, 1);
            (Stage::Surveying, Question::Survey(stretch))
        };
        let mut exchange = Self {
            id,
            lead,
            rank: lead.rank,
            started_at: node.context.now,
            spent: 0,
            gained: 0,
            deadline: None,
            stage,
        };
        exchange.ask(node, question);
        exchange
    }

    pub fn is_trade(&self) -> bool {
        !matches!(self.stage, Stage::Surveying)
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= now)
    }

    /// The peer has sent all that it will of what was taken.
    pub fn fetched(&self) -> Option<Ending> {
        let Stage::Fetching { claim, coming } = self.stage else { return None };
        Some(Ending::Traded { claim, coming })
    }

    pub fn answered(&mut self, node: &mut Node<impl Pool>, answer: Answer) -> Result<Option<Ending>, Violation> {
        let question = match (answer, &mut self.stage) {
            (Answer::Refusal, Stage::Surveying | Stage::Comparing { .. }) => return Ok(Some(Ending::Refused)),
            (Answer::Parts(claims), Stage::Surveying) if claims.len() == self.lead.stretch.parts().len() => {
                return Ok(Some(Ending::Surveyed(claims)));
            }
            (Answer::NeedSyndromes(requests), Stage::Comparing { elements, rounds, .. }) if *rounds < ROUNDS_MAX => {
                *rounds += 1;
                Question::Syndromes(elements.answer(&requests).ok_or(Violation("a request for too many syndromes"))?)
            }
            (Answer::Offer { claim, short_ids }, &mut Stage::Comparing { salt, .. }) => {
                return self.take(node, salt, claim, &short_ids);
            }
            _ => return Err(Violation("an answer that does not fit its exchange")),
        };
        self.ask(node, question);
        Ok(None)
    }

    /// Requests what the node lacks of an offer.
    fn take(
        &mut self,
        node: &mut Node<impl Pool>,
        salt: Salt,
        claim: Claim,
        offered: &[ShortId],
    ) -> Result<Option<Ending>, Violation> {
        if !offered.iter().all(|short_id| self.lead.stretch.contains(short_id.slice)) {
            return Err(Violation("an offer outside the stretch that was traded"));
        }
        if offered.is_empty() {
            return Ok(Some(Ending::Traded { claim, coming: 0 }));
        }
        let Ok(is_lacked) = lacked(&mut node.holdings, salt, offered) else { return Ok(Some(Ending::Refused)) };
        let (now, naming) = (node.context.now, node.holdings.naming);
        let Some(mut request) =
            node.downloads.begin(now, &node.links, self.lead.link, Purpose::Trade(self.id), offered.len())
        else {
            return Ok(Some(Ending::Refused));
        };
        let lacked_count = is_lacked.iter().filter(|&&is_lacked| is_lacked).count();
        let claims = offered.iter().zip(is_lacked);
        let selection = Selection::of(
            claims.map(|(&name, is_lacked)| is_lacked && node.downloads.claim(&mut request, naming.narrowed(name))),
        );
        let lane = if request.len() <= SMALL_REPAIR_MAX { Lane::Live } else { Lane::Bulk };
        self.stage = Stage::Fetching { claim, coming: (lacked_count - request.len()) as u64 };
        self.deadline = None;
        let message = Message::Ask { exchange: self.id, question: Question::Take { lane, selection } };
        self.spent += message.encoded_size();
        node.downloads.send(&mut node.context, request, lane, message);
        Ok(None)
    }

    fn ask(&mut self, node: &mut Node<impl Pool>, question: Question) {
        let message = Message::Ask { exchange: self.id, question };
        self.spent += message.encoded_size();
        self.deadline = Some(node.context.now + node.links.patience(self.lead.link));
        node.context.send(self.lead.link, message);
    }
}

/// For each name in an offer, whether the node has nothing by that name and could take it.
fn lacked(holdings: &mut Holdings<impl Pool>, salt: Salt, offered: &[ShortId]) -> Result<Vec<bool>, Unreadable> {
    let (naming, span, mut is_lacked) = (holdings.naming, holdings.span(), Vec::with_capacity(offered.len()));
    for group in offered.chunk_by(|one, next| one.slice == next.slice) {
        let (slice, mut is_had) = (group[0].slice, vec![false; group.len()]);
        holdings.for_each_id(Stretch::of_slice(slice), |id| {
            let name = naming.widened(&id, salt.element(&id));
            let from = group.partition_point(|offered| *offered < name);
            let count = group[from..].iter().take_while(|&&offered| offered == name).count();
            is_had[from..from + count].fill(true);
        })?;
        is_lacked.extend(is_had.into_iter().map(|is_had| span.contains(slice) && !is_had));
    }
    Ok(is_lacked)
}
