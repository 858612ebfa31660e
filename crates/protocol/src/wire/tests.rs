use bytes::BytesMut;
use data_encoding::HEXLOWER;
use proptest::prelude::*;
use tidewire_transaction::Slice;

use super::*;

/// One of each message, with the bytes that `docs/protocol.md` makes of it.
fn examples() -> Vec<(Message, String)> {
    let stretch = |start, end| Stretch { start: Slice(start), end: Slice(end) };
    let short_id = |slice, tag| ShortId { slice: Slice(slice), tag };
    let short_ids = vec![short_id(300, 1), short_id(300, 2), short_id(302, 13)];
    let groups = "04 ac02 03 da d402";
    let (claim, none) = (Claim { count: 5, fingerprint: 9 }, Claim { count: 0, fingerprint: 0 });
    let (salt, salt_hex) = (Salt([7; 16]), "07".repeat(16));
    let audience = Audience { subscribers: 3, spreads: true, is_strained: false, is_behind: false };
    let lifetime = Lifetime { ttl_ms: 1000, max_clock_error_ms: 100 };
    let addresses = ["192.0.2.1:7400", "[2001:db8::1]:2", "a.b:3"].map(|text| text.parse::<Address>().unwrap());
    let hello = Hello {
        network: "abc".parse().unwrap(),
        lifetime,
        listens: true,
        naming: Naming { salt, bits: 20 },
        fingerprint_salt: salt,
        audience,
        wants_addresses: true,
        is_visit: false,
        insists: true,
        advertised: Some(addresses[0].clone()),
    };
    let probe = Probe { audience, zones: [(stretch(16, 32), claim), (stretch(32, 40), none), (stretch(64, 80), none)] };
    let transaction = Transaction::new(2, &[], b"\xee").unwrap();
    let bodies = Message::Bodies { lane: Lane::Bulk, ends_request: true, transactions: vec![transaction] };
    let parent = TransactionId { created_ms: 2, hash: [0xab; 32] };
    let sketch = Description { count: 6, tallies: [1; TALLIES], syndromes: vec![3] };
    let ask = |question| Message::Ask { exchange: ExchangeId(0x0102), question };
    let trade = |description| ask(Question::Trade { stretch: stretch(16, 32), salt, description });
    let reply = |answer| Message::Reply { exchange: ExchangeId(0x0102), answer };
    let request = SyndromeRequest { bits: 2, prefix: 1, from: 4, to: 9 };
    vec![
        (Message::Hello(hello), format!("00 02 03616263 e807 64 1b 14 {salt_hex} {salt_hex} 83 fe c0000201 e81c")),
        (Message::OtherVersion(1), "00 01".into()),
        (Message::Probe(probe), "01 83 10 10 05 09000000 00 08 00 18 10 00".into()),
        (Message::Subscribe { insists: true }, "02 01".into()),
        (Message::Unsubscribe, "03".into()),
        (Message::Decline, "04".into()),
        (Message::Announce(short_ids.clone()), format!("05 {groups}")),
        (Message::Request { skipped: 2, selection: Selection(vec![5]) }, "06 02 05".into()),
        (Message::Want(short_ids.clone()), format!("07 {groups}")),
        (Message::WantExactly(vec![parent]), format!("08 {parent}")),
        (Message::Cancel(Lane::Bulk), "09 01".into()),
        (Message::Mention(vec![parent]), format!("0a {parent}")),
        (Message::Confirm, "0b".into()),
        (Message::RollCall, "1e".into()),
        (bodies, "0f 01 1700 01 0000000000000002 00 ee".into()),
        (ask(Question::Survey(stretch(16, 32))), "10 0201 10 10".into()),
        (trade(sketch), format!("11 0201 10 10 {salt_hex} 06 {} 03000000", "01".repeat(TALLIES))),
        (ask(Question::Syndromes(vec![3, 4])), "12 0201 03000000 04000000".into()),
        (ask(Question::Take { lane: Lane::Live, selection: Selection(vec![]) }), "13 0201 00".into()),
        (reply(Answer::Parts(vec![claim, none])), "18 0201 05 09000000 00".into()),
        (reply(Answer::NeedSyndromes(vec![request])), "19 0201 05 04 09".into()),
        (reply(Answer::Offer { claim, short_ids }), format!("1a 0201 05 09000000 {groups}")),
        (reply(Answer::Refusal), "1b 0201".into()),
        (Message::Addresses(addresses.into()), format!("1c fe c0000201 e81c ff 20010db8{:024} 0200 03 612e62 0300", 1)),
    ]
}

fn framed(hex: &str) -> Vec<u8> {
    let content = HEXLOWER.decode(hex.replace(' ', "").as_bytes()).unwrap();
    [&[u8::try_from(content.len()).unwrap()], &content[..]].concat()
}

fn decode(bytes: &[u8]) -> Result<Option<Message>, WireError> {
    Message::decode(&mut BytesMut::from(bytes))
}

#[test]
fn every_message_has_the_bytes_that_the_specification_gives() {
    for (message, hex) in examples() {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        assert_eq!((&bytes, message.encoded_size()), (&framed(&hex), bytes.len()), "{message:?}");
        assert_eq!(decode(&bytes), Ok(Some(message)));
    }
}

#[test]
fn a_stream_may_be_cut_anywhere() {
    let (mut stream, mut decoded) = (BytesMut::new(), Vec::new());
    for byte in examples().iter().flat_map(|(_, hex)| framed(hex)) {
        stream.extend([byte]);
        decoded.extend(Message::decode(&mut stream).unwrap());
    }
    assert_eq!(decoded, examples().into_iter().map(|(message, _)| message).collect::<Vec<_>>());
}

#[test]
fn a_malformed_message_is_refused_with_its_reason() {
    assert_eq!(decode(&[0xff, 0xff, 0x7f]), Err(WireError::TooLarge((1 << 21) - 1)));
    assert_eq!(decode(&[0xff; 11]), Err(WireError::OutOfRange("number")));
    assert_eq!(decode(&framed("00 02 01 0a")), Err(WireError::OutOfRange("network name")));
    assert_eq!(decode(&framed("1c 01 20 0100")), Err(WireError::OutOfRange("host name")));
    let too_many = [&[0x85, 0x01, 0x1c][..], &[1, b'a', 1, 0].repeat(ADDRESSES_MAX + 1)].concat();
    assert_eq!(decode(&too_many), Err(WireError::OutOfRange("number of addresses")));
    assert_eq!(decode(&framed("14")), Err(WireError::UnknownType(20)));
    assert_eq!(decode(&framed("03 00")), Err(WireError::TrailingBytes));
    assert_eq!(decode(&framed("05 20 01 02 01000000")), Err(WireError::Truncated));
    assert_eq!(decode(&framed("05 20 01 ffffff7f")), Err(WireError::OutOfRange("number of short IDs")));
    assert_eq!(decode(&framed("10 0000 ffffffffffffffff7f 01")), Err(WireError::OutOfRange("slice")));
    assert_eq!(decode(&framed("0c 01 1500 02 0000000000000002 00")), Err(Invalid::UnknownVersion(2).into()));
}

#[test]
fn no_list_is_longer_than_an_honest_peer_could_need() {
    let decoded = |message: Message| {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        decode(&bytes).map(drop)
    };
    let reply = |answer| Message::Reply { exchange: ExchangeId(0), answer };
    let parts = |count| reply(Answer::Parts(vec![Claim { count: 0, fingerprint: 0 }; count]));
    let request = SyndromeRequest { bits: 0, prefix: 0, from: 0, to: 1 };
    let requests = |count| reply(Answer::NeedSyndromes(vec![request; count]));
    let syndromes = |count| Message::Ask { exchange: ExchangeId(0), question: Question::Syndromes(vec![0; count]) };
    let tiny = Transaction::new(0, &[], b"").unwrap();
    let bodies =
        |count| Message::Bodies { lane: Lane::Live, ends_request: true, transactions: vec![tiny.clone(); count] };
    let lists: [(&dyn Fn(usize) -> Message, usize); 4] =
        [(&parts, 32), (&requests, 4096), (&syndromes, 16_384), (&bodies, 2048)];
    for (list, most) in lists {
        assert_eq!(decoded(list(most)), Ok(()));
        assert!(matches!(decoded(list(most + 1)), Err(WireError::OutOfRange(_))), "more than {most}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn a_mangled_message_is_refused_or_means_the_same_when_passed_on(
        example in prop::sample::select(examples()),
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..5),
    ) {
        let mut bytes = framed(&example.1);
        changes.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
        if let Ok(Some(message)) = decode(&bytes) {
            let mut again = Vec::new();
            message.encode(&mut again);
            prop_assert_eq!(decode(&again), Ok(Some(message)));
        }
    }

    #[test]
    fn a_selection_picks_what_was_picked(picks in prop::collection::vec(prop::bool::weighted(0.8), 1..40)) {
        let picked: Vec<_> = Selection::of(picks.iter().copied()).apply(0..picks.len()).collect();
        prop_assert_eq!(picked, (0..picks.len()).filter(|&at| picks[at]).collect::<Vec<_>>());
    }
}
