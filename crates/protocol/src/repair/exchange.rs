//! One survey or one trade, from the asking end.

use super::SMALL_OFFER_MAX;
use super::difference::{Elements, ROUNDS_MAX};
use super::leads::Lead;
use super::seeker::Reach;
use crate::context::{HashSet, Violation};
use crate::downloads::Purpose;
use crate::wire::{Answer, Claim, ExchangeId, Lane, Question, Selection};
use crate::{Event, Instant, Message, Pool, ShortId};

pub(super) struct Exchange {
    id: ExchangeId,
    pub lead: Lead,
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
        elements: Elements,
        /// What has come in other ways since `elements` was made. The peer cannot know of it, and may offer it.
        overtaken: HashSet<ShortId>,
        rounds: u8,
    },
    Fetching {
        claim: Claim,
        /// How many of the offered transactions had come, or were coming, in other ways.
        overtaken: u64,
    },
}

/// How an exchange ended.
pub(super) enum Ending {
    Surveyed(Vec<Claim>),
    /// With the peer's claim as of the trade, and how many transactions that were lacking it showed.
    Traded {
        claim: Claim,
        shown: u64,
    },
    Refused,
    /// The peer took too long.
    Stalled,
}

impl Exchange {
    pub fn start(reach: &mut Reach<impl Pool>, id: ExchangeId, lead: Lead) -> Self {
        let (stretch, context) = (lead.stretch, &mut *reach.context);
        let (stage, question) = if lead.calls_for_trade() {
            context.counters.count(Event::Trade, 1);
            let salt = context.new_salt();
            let elements = Elements::new(reach.holdings.ids(stretch).map(|id| salt.element(&id)).collect());
            let description = elements.describe(lead.claim.count);
            let overtaken = HashSet::with_hasher(context.new_hasher());
            (Stage::Comparing { elements, overtaken, rounds: 0 }, Question::Trade { stretch, salt, description })
        } else {
            context.counters.count(Event::Survey, 1);
            (Stage::Surveying, Question::Survey(stretch))
        };
        let mut exchange = Self { id, lead, spent: 0, gained: 0, deadline: None, stage };
        exchange.ask(reach, question);
        exchange
    }

    pub fn is_trade(&self) -> bool {
        !matches!(self.stage, Stage::Surveying)
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= now)
    }

    /// The node has got a transaction in the exchange's stretch.
    pub fn arrived(&mut self, short_id: ShortId) {
        if let Stage::Comparing { overtaken, .. } = &mut self.stage {
            overtaken.insert(short_id);
        }
    }

    /// The peer has sent all that it will of what was taken.
    pub fn fetched(&self) -> Option<Ending> {
        let Stage::Fetching { claim, overtaken } = self.stage else { return None };
        Some(Ending::Traded { claim, shown: overtaken + self.gained })
    }

    pub fn answered(&mut self, reach: &mut Reach<impl Pool>, answer: Answer) -> Result<Option<Ending>, Violation> {
        let question = match (answer, &mut self.stage) {
            (Answer::Refusal, Stage::Surveying | Stage::Comparing { .. }) => return Ok(Some(Ending::Refused)),
            (Answer::Parts(claims), Stage::Surveying) if claims.len() == self.lead.stretch.parts().len() => {
                return Ok(Some(Ending::Surveyed(claims)));
            }
            (Answer::NeedSyndromes(requests), Stage::Comparing { elements, rounds, .. }) if *rounds < ROUNDS_MAX => {
                *rounds += 1;
                Question::Syndromes(elements.answer(&requests).ok_or(Violation("a request for too many syndromes"))?)
            }
            (Answer::NeedList, Stage::Comparing { elements, rounds, .. }) if *rounds <= ROUNDS_MAX => {
                *rounds = ROUNDS_MAX + 1;
                Question::List(elements.list())
            }
            (Answer::Offer { claim, short_ids }, Stage::Comparing { overtaken, .. }) => {
                let overtaken = std::mem::take(overtaken);
                return self.take(reach, claim, &short_ids, &overtaken);
            }
            _ => return Err(Violation("an answer that does not fit its exchange")),
        };
        self.ask(reach, question);
        Ok(None)
    }

    /// Requests what is offered. That a short ID is known does not count against it here: the peer has compared under
    /// another salt and found the transaction lacking, so this is how a collision gets mended.
    fn take(
        &mut self,
        reach: &mut Reach<impl Pool>,
        claim: Claim,
        offered: &[ShortId],
        overtaken: &HashSet<ShortId>,
    ) -> Result<Option<Ending>, Violation> {
        let (now, link) = (reach.context.now, self.lead.link);
        if !offered.iter().all(|short_id| self.lead.stretch.contains(short_id.slice)) {
            return Err(Violation("an offer outside the stretch that was traded"));
        }
        if offered.is_empty() {
            return Ok(Some(Ending::Traded { claim, shown: 0 }));
        }
        let Some(mut request) = reach.downloads.begin(now, link, Purpose::Trade(self.id), offered.len()) else {
            return Ok(Some(Ending::Refused));
        };
        let lane = if offered.len() <= SMALL_OFFER_MAX { Lane::Live } else { Lane::Bulk };
        let selection = Selection::of(offered.iter().map(|&short_id| {
            let is_wanted = reach.holdings.span().contains(short_id.slice) && !overtaken.contains(&short_id);

            is_wanted && reach.downloads.claim(&mut request, short_id)
        }));
        self.stage = Stage::Fetching { claim, overtaken: (offered.len() - request.len()) as u64 };
        self.deadline = None;
        let message = Message::Ask { exchange: self.id, question: Question::Take { lane, selection } };
        self.spent += message.encoded_size();
        reach.downloads.send(reach.context, reach.links, request, lane, message);
        Ok(None)
    }

    fn ask(&mut self, reach: &mut Reach<impl Pool>, question: Question) {
        let message = Message::Ask { exchange: self.id, question };
        self.spent += message.encoded_size();
        self.deadline = Some(reach.context.now + reach.links.patience(self.lead.link));
        reach.context.send(self.lead.link, message);
    }
}
