//! From messages to bytes.

use std::net::IpAddr;
use tidewire_transaction::{Transaction, TransactionId};

use super::bits::{BitWriter, LENGTH_BITS, gap_bits};
use super::{Answer, Audience, Claim, Hello, Lane, Message, Probe, Question, VERSION, form, tag};
use crate::address::Form;
use crate::{Address, ShortId, Stretch};

/// What the length of a large message takes. That of a small one takes less, and the message moves up.
const LENGTH_SIZE_MAX: usize = 3;

impl Message {
    /// Appends the message, behind its length, to a stream.
    pub fn encode(&self, stream: &mut Vec<u8>) {
        // Measuring a message costs as much as writing it, so its length is put in afterwards.
        let start = stream.len();
        stream.reserve(self.size_hint());
        stream.extend([0; LENGTH_SIZE_MAX]);
        stream.message(self);
        let mut length = Vec::with_capacity(LENGTH_SIZE_MAX);
        length.number((stream.len() - start - LENGTH_SIZE_MAX) as u64);
        stream.splice(start..start + LENGTH_SIZE_MAX, length);
    }

    /// How many bytes [`encode`](Self::encode) appends.
    pub fn encoded_size(&self) -> usize {
        let mut size = Size(0);
        size.message(self);
        size.number(size.0 as u64);
        size.0
    }

    /// Enough room that the stream seldom has to grow while the message is written.
    fn size_hint(&self) -> usize {
        64 + match self {
            Self::Bodies { transactions, .. } => transactions.iter().map(|transaction| transaction.size() + 2).sum(),
            Self::Announce(short_ids) => 3 * short_ids.len(),
            _ => 0,
        }
    }
}

/// Measures what is written to it, so that sizes cannot drift from the encoding.
struct Size(usize);

impl Writer for Size {
    fn bytes(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }
}

impl Writer for Vec<u8> {
    fn bytes(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

trait Writer {
    fn bytes(&mut self, bytes: &[u8]);

    fn message(&mut self, message: &Message) {
        match message {
            Message::Hello(hello) => self.hello(hello),
            Message::OtherVersion(version) => {
                self.byte(tag::HELLO);
                self.number(*version);
            }
            Message::Addresses(addresses) => {
                self.byte(tag::ADDRESSES);
                addresses.iter().for_each(|address| self.address(address));
            }
            Message::Probe(probe) => self.probe(probe),
            Message::Subscribe { insists } => self.bytes(&[tag::SUBSCRIBE, u8::from(*insists)]),
            Message::Unsubscribe => self.byte(tag::UNSUBSCRIBE),
            Message::RollCall => self.byte(tag::ROLL_CALL),
            Message::Confirm => self.byte(tag::CONFIRM),
            Message::Decline => self.byte(tag::DECLINE),
            Message::Announce(short_ids) => {
                self.byte(tag::ANNOUNCE);
                self.short_ids(short_ids);
            }
            Message::Request { skipped, selection } => {
                self.byte(tag::REQUEST);
                self.number(*skipped);
                self.bytes(&selection.0);
            }
            Message::Want(short_ids) => {
                self.byte(tag::WANT);
                self.short_ids(short_ids);
            }
            Message::WantExactly(ids) => {
                self.byte(tag::WANT_EXACTLY);
                self.full_ids(ids);
            }
            Message::Mention(ids) => {
                self.byte(tag::MENTION);
                self.full_ids(ids);
            }
            Message::Cancel(lane) => self.bytes(&[tag::CANCEL, *lane as u8]),
            Message::Bodies { lane, ends_request, transactions } => {
                self.byte(tag::BODIES + u8::from(*ends_request) + 2 * u8::from(*lane == Lane::Bulk));
                self.transactions(transactions);
            }
            Message::Ask { exchange, question } => self.question(exchange.0.to_le_bytes(), question),
            Message::Reply { exchange, answer } => self.answer(exchange.0.to_le_bytes(), answer),
        }
    }

    fn hello(&mut self, hello: &Hello) {
        self.byte(tag::HELLO);
        self.number(VERSION);
        self.text(hello.network.as_str());
        self.number(hello.lifetime.ttl_ms);
        self.number(hello.lifetime.max_clock_error_ms);
        let flags = [hello.listens, hello.wants_addresses, hello.is_visit, hello.advertised.is_some(), hello.insists];
        self.bytes(&[flags.into_iter().rfold(0, |byte, flag| byte << 1 | u8::from(flag)), hello.naming.bits]);
        self.bytes(&hello.naming.salt.0);
        self.bytes(&hello.fingerprint_salt.0);
        self.audience(hello.audience);
        hello.advertised.iter().for_each(|address| self.address(address));
    }

    fn address(&mut self, Address(form): &Address) {
        match form {
            Form::Ip(IpAddr::V4(ip), _) => self.bytes(&[&[form::IPV4], &ip.octets()[..]].concat()),
            Form::Ip(IpAddr::V6(ip), _) => self.bytes(&[&[form::IPV6], &ip.octets()[..]].concat()),
            Form::Name(name, _) => self.text(name),
        }
        let (Form::Ip(_, port) | Form::Name(_, port)) = form;
        self.bytes(&port.to_le_bytes());
    }

    fn text(&mut self, text: &str) {
        self.byte(text.len() as u8);
        self.bytes(text.as_bytes());
    }

    fn probe(&mut self, probe: &Probe) {
        self.byte(tag::PROBE);
        self.audience(probe.audience);
        let mut previous_end = 0;
        for (stretch, claim) in &probe.zones {
            self.number(stretch.start.0 - previous_end);
            self.number(stretch.width());
            self.claim(claim);
            previous_end = stretch.end.0;
        }
    }

    fn question(&mut self, [low, high]: [u8; 2], question: &Question) {
        match question {
            Question::Survey(stretch) => {
                self.bytes(&[tag::SURVEY, low, high]);
                self.stretch(stretch);
            }
            Question::Trade { stretch, salt, description } => {
                self.bytes(&[tag::TRADE, low, high]);
                self.stretch(stretch);
                self.bytes(&salt.0);
                self.number(description.count);
                self.bytes(&description.tallies);
                self.words(&description.syndromes);
            }
            Question::Syndromes(syndromes) => {
                self.bytes(&[tag::SYNDROMES, low, high]);
                self.words(syndromes);
            }
            Question::Take { lane, selection } => {
                self.bytes(&[tag::TAKE, low, high, *lane as u8]);
                self.bytes(&selection.0);
            }
        }
    }

    fn answer(&mut self, [low, high]: [u8; 2], answer: &Answer) {
        match answer {
            Answer::Parts(claims) => {
                self.bytes(&[tag::PARTS, low, high]);
                claims.iter().for_each(|claim| self.claim(claim));
            }
            Answer::NeedSyndromes(requests) => {
                self.bytes(&[tag::NEED_SYNDROMES, low, high]);
                for request in requests {
                    // The leading one marks how many bits the prefix has.
                    self.number(1 << request.bits | u64::from(request.prefix));
                    self.bytes(&[request.from, request.to]);
                }
            }
            Answer::Offer { claim, short_ids } => {
                self.bytes(&[tag::OFFER, low, high]);
                self.claim(claim);
                self.short_ids(short_ids);
            }
            Answer::Refusal => self.bytes(&[tag::REFUSAL, low, high]),
        }
    }

    /// They must be in ascending order, which is what lets them be written as gaps.
    fn short_ids(&mut self, short_ids: &[ShortId]) {
        let Some(highest) = short_ids.iter().map(|short_id| short_id.tag).max() else { return };
        let (width, mut previous_slice) = (u32::BITS - highest.leading_zeros(), None);
        let mut bits = BitWriter::with_capacity(4 * short_ids.len());
        self.byte(width as u8);
        self.number(short_ids[0].slice.0);
        self.number(short_ids.len() as u64);
        for group in short_ids.chunk_by(|one, next| one.slice == next.slice) {
            if let Some(previous) = previous_slice.replace(group[0].slice.0) {
                bits.gamma(group[0].slice.0 - previous);
            }
            bits.gamma(group.len() as u64);
            let (low_count, mut previous_tag) = (gap_bits(width, group.len() as u64), 0);
            for short_id in group {
                let gap = u64::from(short_id.tag - previous_tag);
                bits.unary(gap >> low_count);
                bits.low_bits(gap, low_count);
                previous_tag = short_id.tag;
            }
        }
        self.bytes(&bits.finish());
    }

    fn transactions(&mut self, transactions: &[Transaction]) {
        let mut lengths = BitWriter::with_capacity(2 * transactions.len());
        for length in transactions.iter().map(|transaction| transaction.size() as u64) {
            lengths.gamma((length >> LENGTH_BITS) + 1);
            lengths.low_bits(length, LENGTH_BITS);
        }
        self.number(transactions.len() as u64);
        self.bytes(&lengths.finish());
        transactions.iter().for_each(|transaction| self.bytes(transaction.bytes()));
    }

    fn full_ids(&mut self, ids: &[TransactionId]) {
        ids.iter().for_each(|id| self.bytes(&id.to_bytes()));
    }

    fn stretch(&mut self, stretch: &Stretch) {
        self.number(stretch.start.0);
        self.number(stretch.width());
    }

    fn claim(&mut self, claim: &Claim) {
        self.number(claim.count);
        if claim.count > 0 {
            self.bytes(&claim.fingerprint.to_le_bytes());
        }
    }

    fn audience(&mut self, audience: Audience) {
        let Audience { subscribers, spreads, is_strained, is_behind } = audience;
        self.byte(subscribers.min(31) | u8::from(is_behind) << 5 | u8::from(is_strained) << 6 | u8::from(spreads) << 7);
    }

    fn words(&mut self, words: &[u32]) {
        words.iter().for_each(|word| self.bytes(&word.to_le_bytes()));
    }

    /// Seven bits to a byte, the lowest first. The top bit says that more follow.
    fn number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.byte(number as u8 | 0x80);
            number >>= 7;
        }
        self.byte(number as u8);
    }

    fn byte(&mut self, byte: u8) {
        self.bytes(&[byte]);
    }
}
