//! From a peer's bytes to messages.
//!
//! Nothing is allocated for a count that the peer merely states, and every number that later code does arithmetic on is
//! checked here. A byte on the wire can become sixteen in memory, so every list has a limit of its own, and none takes more
//! than 200 kB once decoded.

use bytes::{Buf, Bytes, BytesMut};
use std::net::{IpAddr, SocketAddr};
use tidewire_transaction::{Lifetime, Slice, Transaction, TransactionId};

use super::bits::{BitReader, LENGTH_BITS, gap_bits};
use super::{
    ADDRESSES_MAX, Answer, Audience, Claim, Description, ExchangeId, FULL_IDS_MAX, Hello, Lane, MESSAGE_SIZE_MAX,
    Message, Naming, Probe, Question, SHORT_IDS_MAX, SYNDROME_REQUESTS_MAX, SYNDROMES_MAX, Selection, SyndromeRequest,
    TRANSACTIONS_MAX, VERSION, WireError, form, tag,
};
use crate::stretch::PARTS_MAX;
use crate::{Address, Salt, ShortId, Stretch};

type Result<T> = std::result::Result<T, WireError>;

/// No pool comes near it, and sums of many such counts still fit a signed number.
const COUNT_MAX: u64 = 1 << 48;

impl Message {
    /// Takes the next message off a stream, or leaves the stream alone if that has not all come yet.
    ///
    /// The transactions in a message are hashed here, and share the stream's buffer.
    pub fn decode(stream: &mut BytesMut) -> Result<Option<Self>> {
        let mut rest = &stream[..];
        let size = match number(&mut rest) {
            Err(WireError::Truncated) => return Ok(None),
            Ok(size) if size > MESSAGE_SIZE_MAX as u64 => return Err(WireError::TooLarge(size)),
            size => size? as usize,
        };
        if rest.len() < size {
            return Ok(None);
        }
        stream.advance(stream.len() - rest.len());
        let mut reader = Reader(stream.split_to(size).freeze());
        let message = reader.message()?;
        if reader.0.is_empty() { Ok(Some(message)) } else { Err(WireError::TrailingBytes) }
    }
}

fn number(bytes: &mut impl Buf) -> Result<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = bytes.try_get_u8().map_err(|_| WireError::Truncated)?;
        let bits = u64::from(byte & 0x7f);
        require(bits << shift >> shift == bits, "number")?;
        number |= bits << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(WireError::OutOfRange("number"))
}

fn require(condition: bool, field: &'static str) -> Result<()> {
    condition.then_some(()).ok_or(WireError::OutOfRange(field))
}

/// What is left of one message.
struct Reader(Bytes);

impl Reader {
    fn message(&mut self) -> Result<Message> {
        Ok(match self.byte()? {
            tag::HELLO => self.greeting()?,
            tag::ADDRESSES => Message::Addresses(self.addresses()?),
            tag::PROBE => Message::Probe(self.probe()?),
            tag::SUBSCRIBE => Message::Subscribe { insists: self.byte()? != 0 },
            tag::UNSUBSCRIBE => Message::Unsubscribe,
            tag::ROLL_CALL => Message::RollCall,
            tag::CONFIRM => Message::Confirm,
            tag::DECLINE => Message::Decline,
            tag::ANNOUNCE => Message::Announce(self.short_ids()?),
            tag::REQUEST => Message::Request { skipped: self.count()?, selection: self.selection()? },
            tag::WANT => Message::Want(self.short_ids()?),
            tag::WANT_EXACTLY => Message::WantExactly(self.full_ids()?),
            tag::MENTION => Message::Mention(self.full_ids()?),
            tag::CANCEL => Message::Cancel(self.lane()?),
            tag @ tag::BODIES..=tag::BODIES_LAST => Message::Bodies {
                lane: if tag & 2 == 0 { Lane::Live } else { Lane::Bulk },
                ends_request: tag & 1 == 1,
                transactions: self.transactions()?,
            },
            tag @ tag::SURVEY..=tag::TAKE => Message::Ask { exchange: self.exchange()?, question: self.question(tag)? },
            tag @ tag::PARTS..=tag::REFUSAL => Message::Reply { exchange: self.exchange()?, answer: self.answer(tag)? },
            tag => return Err(WireError::UnknownType(tag)),
        })
    }

    fn greeting(&mut self) -> Result<Message> {
        let message = match self.number()? {
            VERSION => Message::Hello(self.hello()?),
            version => Message::OtherVersion(version),
        };
        // Room for later releases to add fields without a new version.
        self.0.clear();
        Ok(message)
    }

    fn hello(&mut self) -> Result<Hello> {
        let length = self.byte()?;
        let network = self.text(length, "network name", |name| name.parse().ok())?;
        let lifetime = Lifetime { ttl_ms: self.number()?, max_clock_error_ms: self.number()? };
        let [flags, bits] = self.array()?;
        let [listens, wants_addresses, is_visit, advertises, insists] = [1, 2, 4, 8, 16].map(|flag| flags & flag != 0);
        require(Naming::BITS.contains(&bits), "width of short IDs")?;
        let (naming, fingerprint_salt) = (Naming { salt: Salt(self.array()?), bits }, Salt(self.array()?));
        let (audience, advertised) = (self.audience()?, advertises.then(|| self.address()).transpose()?);
        Ok(Hello {
            network,
            lifetime,
            listens,
            naming,
            fingerprint_salt,
            audience,
            wants_addresses,
            is_visit,
            insists,
            advertised,
        })
    }

    fn addresses(&mut self) -> Result<Vec<Address>> {
        self.until_end(ADDRESSES_MAX, "number of addresses", Self::address)
    }

    fn address(&mut self) -> Result<Address> {
        let ip = match self.byte()? {
            form::IPV4 => IpAddr::from(self.array::<4>()?),
            form::IPV6 => IpAddr::from(self.array::<16>()?),
            length => {
                let host = self.text(length, "host name", |host| Some(host.to_owned()))?;
                return Address::with_host(&host, self.port()?).map_err(|_| WireError::OutOfRange("host name"));
            }
        };
        Ok(SocketAddr::new(ip, self.port()?).into())
    }

    fn port(&mut self) -> Result<u16> {
        Some(u16::from_le_bytes(self.array()?)).filter(|&port| port > 0).ok_or(WireError::OutOfRange("port"))
    }

    fn text<T>(&mut self, length: u8, field: &'static str, parse: impl FnOnce(&str) -> Option<T>) -> Result<T> {
        let bytes = self.0.get(..length.into()).ok_or(WireError::Truncated)?;
        let parsed = str::from_utf8(bytes).ok().and_then(parse).ok_or(WireError::OutOfRange(field))?;
        self.0.advance(length.into());
        Ok(parsed)
    }

    fn probe(&mut self) -> Result<Probe> {
        let audience = self.audience()?;
        let mut previous_end = Slice(0);
        let mut zone = || -> Result<_> {
            let start = self.slice_after(previous_end)?;
            previous_end = self.slice_after(start)?;
            Ok((Stretch { start, end: previous_end }, self.claim()?))
        };
        Ok(Probe { audience, zones: [zone()?, zone()?, zone()?] })
    }

    fn question(&mut self, tag: u8) -> Result<Question> {
        Ok(match tag {
            tag::SURVEY => Question::Survey(self.stretch()?),
            tag::SYNDROMES => Question::Syndromes(self.words()?),
            tag::TAKE => Question::Take { lane: self.lane()?, selection: self.selection()? },
            _ => Question::Trade {
                stretch: self.stretch()?,
                salt: Salt(self.array()?),
                description: Description { count: self.count()?, tallies: self.array()?, syndromes: self.words()? },
            },
        })
    }

    fn answer(&mut self, tag: u8) -> Result<Answer> {
        Ok(match tag {
            tag::PARTS => Answer::Parts(self.until_end(PARTS_MAX as usize, "number of parts", Self::claim)?),
            tag::NEED_SYNDROMES => Answer::NeedSyndromes(self.until_end(
                SYNDROME_REQUESTS_MAX,
                "number of requests",
                Self::syndrome_request,
            )?),
            tag::OFFER => Answer::Offer { claim: self.claim()?, short_ids: self.short_ids()? },
            _ => Answer::Refusal,
        })
    }

    fn syndrome_request(&mut self) -> Result<SyndromeRequest> {
        let (marked, [from, to]) = (self.number()?, self.array()?);
        require((1..1 << 17).contains(&marked), "prefix")?;
        require(from < to, "range of syndromes")?;
        let bits = marked.ilog2();
        Ok(SyndromeRequest { bits: bits as u8, prefix: (marked ^ 1 << bits) as u16, from, to })
    }

    fn transactions(&mut self) -> Result<Vec<Transaction>> {
        let count = self.count()?;
        require(count <= TRANSACTIONS_MAX as u64, "number of transactions")?;
        let mut bits = BitReader::new(&self.0);
        let mut length = || Ok((bits.gamma()? - 1).saturating_mul(1 << LENGTH_BITS) | bits.low_bits(LENGTH_BITS)?);
        let lengths: Vec<u64> = (0..count).map(|_| length()).collect::<Result<_>>()?;
        self.0.advance(bits.bytes_used());
        let mut transactions = Vec::with_capacity(lengths.len().min(self.0.len() / Transaction::size_of(0, 0)));
        for length in lengths {
            if length > self.0.len() as u64 {
                return Err(WireError::Truncated);
            }
            transactions.push(Transaction::parse(self.0.split_to(length as usize))?);
        }
        Ok(transactions)
    }

    fn short_ids(&mut self) -> Result<Vec<ShortId>> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let (width, mut slice, total) = (u32::from(self.byte()?), self.slice_after(Slice(0))?, self.count()?);
        require(width <= u32::BITS, "width of short IDs")?;
        require(total <= SHORT_IDS_MAX as u64, "number of short IDs")?;
        let (mut bits, mut short_ids) =
            (BitReader::new(&self.0), Vec::with_capacity((total as usize).min(self.0.len())));
        while let left @ 1.. = total - short_ids.len() as u64 {
            if !short_ids.is_empty() {
                slice = Slice(slice.0.saturating_add(bits.gamma()?));
                require(slice <= Stretch::END_MAX, "slice")?;
            }
            let count = bits.gamma()?;
            require(count <= left, "number of short IDs")?;
            let (low_count, mut tag) = (gap_bits(width, count), 0);
            for _ in 0..count {
                tag += bits.unary()? << low_count | bits.low_bits(low_count)?;
                require(tag >> width == 0, "short ID")?;
                short_ids.push(ShortId { slice, tag: tag as u32 });
            }
        }
        self.0.advance(bits.bytes_used());
        Ok(short_ids)
    }

    fn full_ids(&mut self) -> Result<Vec<TransactionId>> {
        self.until_end(FULL_IDS_MAX, "number of IDs", |reader| Ok(TransactionId::from_bytes(&reader.array()?)))
    }

    fn selection(&mut self) -> Result<Selection> {
        require(self.0.len() <= SHORT_IDS_MAX / 8, "bitmap")?;
        Ok(Selection(std::mem::take(&mut self.0).to_vec()))
    }

    fn stretch(&mut self) -> Result<Stretch> {
        let start = self.slice_after(Slice(0))?;
        let stretch = Stretch { start, end: self.slice_after(start)? };
        require(stretch.width() > 0, "stretch")?;
        Ok(stretch)
    }

    fn slice_after(&mut self, base: Slice) -> Result<Slice> {
        let slice = Slice(base.0.saturating_add(self.number()?));
        require(slice <= Stretch::END_MAX, "slice")?;
        Ok(slice)
    }

    fn claim(&mut self) -> Result<Claim> {
        let count = self.count()?;
        Ok(Claim { count, fingerprint: if count > 0 { self.word()? } else { 0 } })
    }

    fn audience(&mut self) -> Result<Audience> {
        let byte = self.byte()?;
        Ok(Audience {
            subscribers: byte & 31,
            is_behind: byte & 32 != 0,
            is_strained: byte & 64 != 0,
            spreads: byte >= 128,
        })
    }

    fn lane(&mut self) -> Result<Lane> {
        [Lane::Live, Lane::Bulk].get(usize::from(self.byte()?)).copied().ok_or(WireError::OutOfRange("lane"))
    }

    fn exchange(&mut self) -> Result<ExchangeId> {
        Ok(ExchangeId(u16::from_le_bytes(self.array()?)))
    }

    fn until_end<T>(
        &mut self,
        most: usize,
        field: &'static str,
        mut read: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let list = std::iter::from_fn(|| (!self.0.is_empty()).then(|| read(self))).take(most).collect::<Result<_>>()?;
        require(self.0.is_empty(), field)?;
        Ok(list)
    }

    fn words(&mut self) -> Result<Vec<u32>> {
        self.until_end(SYNDROMES_MAX, "number of syndromes", Self::word)
    }

    fn word(&mut self) -> Result<u32> {
        self.array().map(u32::from_le_bytes)
    }

    fn count(&mut self) -> Result<u64> {
        let count = self.number()?;
        require(count <= COUNT_MAX, "count")?;
        Ok(count)
    }

    fn number(&mut self) -> Result<u64> {
        number(&mut self.0)
    }

    fn byte(&mut self) -> Result<u8> {
        self.array().map(|[byte]| byte)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let array = *self.0.first_chunk().ok_or(WireError::Truncated)?;
        self.0.advance(N);
        Ok(array)
    }
}
