# A limit for each payer, on which all nodes agree

**Status:** current.

- **The problem.** The first example rule demanded only a payer's signature of the payload. With no key at all, anyone could wrap one overheard payment in new stamps until every pool was full.
- **The choice.** The payer signs the whole transaction, and a *sponsor* that knows the payer counts it and signs it again. Nodes check both signatures, and count nothing.
- **The number.** The obvious alternative, in which each node counts, is far worse than no limit: nodes disagree on which transactions are over the limit, and hang up on each other. 80 from one payer took a network of eight nodes from 56 links to none.

## Three holes, not one

1. **The envelope was not signed**, so that a client could restamp a payload. A real node accepted 1,000 of 1,000 copies of one payment.
2. **A payer can sign without end.** Signing the envelope only makes the spammer use a key.
3. **Keys are free**, so a limit for each key is no limit. Someone has to say which payers exist.

## Why nodes cannot keep the count

Say that a payer may have ten transactions, and hands ten different ones to each of many nodes at the same moment. No node can
tell that the others exist, so each accepts its ten, and so promises that they will reach everyone. Now either every node holds
ten times the number of nodes, or some promises are broken. And a peer that sends the eleventh looks the same whether it is the
spammer or an honest relay. No arrangement of state inside `Validator` escapes that. The count must be kept where the payer's
transactions have one order, and before any node says OK.

## The options

**Each node counts** (built, in `3b8cd9f`: `cargo run -p tidewire-payments --example counting`). Eight real nodes, all linked,
each refusing a payer's eleventh transaction. One payer gives ten to each node, and other payers then make 80 ordinary payments.

| | Accepted from that payer | Outbound links, before and after | Others' payments at every node 30 s later |
|---|---|---|---|
| A limit of 10, three runs | 79 or 80 | 56, then 0 | 0 of 80 |
| The same with the limit out of reach | 80 | 56, then 56 | 80 of 80 |

The limit does not even hold, and each node hangs up on every other for relaying what it had accepted.

These four were reasoned about, and not built:

- **Count, but keep the link.** The pools then differ until those transactions expire, so reconciliation finds the same difference on
  every link and fetches it again. An honest child of a transaction that most nodes refused never arrives.
- **Keep each payer's lowest ten IDs**, evicting the others. Pools do converge, whatever the order. But a payer who signs a million
  and sends them from the highest down has each one relayed, and a payee's accepted child loses its parent.
- **Tickets issued in advance**, one for each slot of time, so that the issuer can be offline. Nothing in the bytes shows that a ticket
  was used only once. Rate-limiting nullifiers answer that by revealing a cheat's key and taking a deposit, which needs a ledger
  and punishes only afterwards. A ticket that names the one transaction that it is for is an endorsement.
- **Proof of work.** It needs no authority, and is the choice for a network that has none. But it limits processors and not payers.
  One core here does 5.7 million short SHA-256 hashes a second (`openssl speed -bytes 48 sha256`). If a payment costs that core a
  second, 7,000 such cores double the peak, and one mining machine is worth millions of them.

**A sponsor counts and signs** (chosen). A payments network already has someone who knows each payer. The verdict stays a function of
the bytes, so the protocol and its promises are untouched, and `Validator::check` needed no change. What was missing was a way to
give a rule the network's keys, which is now `--rule-file`. Their hash goes in the rule's name, so that two nodes with different
lists are turned away at the handshake and do not find out by refusing each other's transactions.

A real node answered `invalid` to 60,000 of 60,000 restamped copies. In `crates/payments/tests/network.rs` a peer that relays such
copies loses its link, and a payer who tries 30 payments over three nodes gets the limit, with the same pool at all three.

| | One signature | Two |
|---|---|---|
| Bytes beside the memo | 144 | 240 |
| µs to check one alone | 47 | 92 |
| µs each, in a batch of 64 | 26 | 35 |

Those are medians of `cargo bench --profile dev -p tidewire-payments`, with half of the cores busy. A batch gains from one sponsor's
key recurring. A node that was relayed 50,000 at 15,000 a second spent 64 µs on each, by `tidewire_validator_seconds_total`.

The price is a round trip to the sponsor before each payment, and trust that sponsors keep their limits:
[docs/validator.md](../../docs/validator.md#the-example-sponsored-payments) lists it.

## Easy to get wrong

- **The endorsement must cover the payer's signature**, and not only the terms. Ed25519's nonce is the signer's choice, so a payer can
  sign one payment in any number of ways, and each is a new transaction ID.
- **The sponsor must count a repeat once.** Every relayed transaction contains the request that was sent to its sponsor, so anyone could
  replay that until the payer's limit was used up.
- **The limit must be on stamps, and stamps near the present.** A limit on requests alone would let a payer collect endorsements
  for one future minute for weeks.
