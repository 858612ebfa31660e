//! Checks `vectors.json`, which was made from the tables of `docs/grant-formats.md` with another Ed25519 library.

use data_encoding::HEXLOWER as HEX;
use ed25519_zebra::SigningKey;
use serde_json::Value;

use crate::endorsement::Endorsement;
use crate::testing::parsed;
use crate::{Budget, Draft, Evidence, Grant, Network, Period, Rule, Void, Voucher, keys, parse, revocation};

struct Vectors {
    all: Value,
    rule: Rule,
}

impl Vectors {
    fn load() -> Self {
        let all: Value = serde_json::from_str(include_str!("../vectors.json")).unwrap();
        let network = Network::new(text(&all["network"]["name"]), key(&all["keys"]["owner"]["public"])).unwrap();
        Self { all, rule: Rule::new(network) }
    }

    fn secret(&self, name: &str) -> SigningKey {
        key(&self.all["keys"][name]["secret"]).into()
    }

    fn list(&self, name: &str) -> &[Value] {
        self.all[name].as_array().filter(|list| !list.is_empty()).unwrap()
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn bytes(value: &Value) -> Vec<u8> {
    HEX.decode(text(value).as_bytes()).unwrap()
}

fn key(value: &Value) -> [u8; 32] {
    keys::parse(text(value)).unwrap()
}

fn number<T: TryFrom<u64>>(value: &Value) -> T {
    value.as_u64().and_then(|number| number.try_into().ok()).unwrap()
}

fn void(value: &Value) -> Void {
    Void {
        account: number(&value["account"]),
        period: Period { start: number(&value["start"]), end: number(&value["end"]) },
    }
}

#[test]
fn signing_gives_the_bytes_of_the_vectors() {
    let vectors = Vectors::load();
    let (network, owner, sponsor) = (vectors.rule.network(), vectors.secret("owner"), vectors.secret("sponsor"));
    assert_eq!(network.id(), &key(&vectors.all["network"]["id"]));
    for name in ["owner", "sponsor", "payer"] {
        assert_eq!(keys::public(&vectors.secret(name)), key(&vectors.all["keys"][name]["public"]));
    }
    let Void { account, period } = void(&vectors.all["grant"]);
    let budget = Budget { account, units: number(&vectors.all["grant"]["units"]), period };
    let grant = Grant::issue(network, budget, &keys::public(&sponsor), &owner).unwrap();
    assert_eq!(grant.bytes()[..], bytes(&vectors.all["grant"]["bytes"]));

    for it in vectors.list("payments") {
        let parents = Vec::from_iter(it["parents"].as_array().unwrap().iter().map(|id| text(id).parse().unwrap()));
        let (terms, payer) = (bytes(&it["terms"]), vectors.secret("payer"));
        let draft = Draft::sign(network, number(&it["created_ms"]), &parents, &terms, &payer).unwrap();
        assert_eq!(Draft::check(network, &bytes(&it["draft"])).as_ref(), Ok(&draft));
        assert_eq!(draft.payer(), keys::public(&payer));
        let voucher = Voucher { account, offset: number(&it["offset"]) };
        assert_eq!(Endorsement::sign(&draft, &grant, voucher, &sponsor), bytes(&it["bytes"]));
    }
    let drafts = Vec::from_iter(vectors.list("payments").iter().map(|it| bytes(&it["draft"])));
    let body = crate::request::join(drafts.iter().map(Vec::as_slice));
    let signature = crate::request::sign(network, &keys::public(&sponsor), &body, &vectors.secret("payer"));
    assert_eq!([body, signature.into()], ["body", "signature"].map(|name| bytes(&vectors.all["request"][name])));
    for it in vectors.list("revocations") {
        assert_eq!(revocation(network, number(&it["created_ms"]), void(it), &owner), Ok(bytes(&it["bytes"])));
    }
}

#[test]
fn the_vectors_get_their_ids_verdicts_and_voids() {
    let vectors = Vectors::load();
    let valid = || vectors.list("payments").iter().chain(vectors.list("revocations"));
    for it in valid() {
        assert_eq!(vectors.rule.check(&parsed(&bytes(&it["bytes"]))), Ok(()));
        assert_eq!(parsed(&bytes(&it["bytes"])).id().to_string(), text(&it["id"]));
    }
    let sound = Vec::from_iter(valid().map(|it| parsed(&bytes(&it["bytes"]))));
    assert!(vectors.rule.all_pass(&sound));
    for it in vectors.list("invalid_transactions") {
        let (transaction, why) = (parse(&bytes(&it["bytes"])), &it["why"]);
        let verdict = transaction.clone().and_then(|transaction| vectors.rule.check(&transaction));
        assert!(format!("{:?}", verdict.unwrap_err()).starts_with(text(&it["rule"])), "{why}");
        assert!(!transaction.is_ok_and(|it| vectors.rule.all_pass(sound.iter().chain([&it]))), "{why}");
    }
    for it in vectors.list("evidence") {
        assert_eq!(Evidence::check(&vectors.rule, &bytes(&it["bytes"])).map(|it| it.void()), Ok(void(it)));
    }
    for it in vectors.list("invalid_evidence") {
        let error = Evidence::check(&vectors.rule, &bytes(&it["bytes"])).unwrap_err();
        assert!(format!("{error:?}").starts_with(text(&it["rule"])), "{}", it["why"]);
    }
}
