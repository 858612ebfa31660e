# Equal bytes from two clients

**Status:** current.

**Problem.** Since [W272](../bugs/closed/W272-equal-payloads-become-one-payment.md), one client stamps equal payloads a millisecond apart. Two clients could still make the same bytes, and both were told `accepted`.
That takes equal payloads and parents, and either the same millisecond or a parent whose stamp is ahead of both clocks. A trial on 0.2.1 met it in 6 of 40 pairs of simultaneous runs of `submit`.

**The first choice was to call it no bug.** The same bytes are the same transaction, each answer is true, and a ledger must count by the payload anyway.
It rested on a wrong guess: that a node cannot tell a second client from a retry. It cannot by the bytes, but a client can say who it is.

**Choice.** Each client draws 64 random bits, and sends them as `Tidewire-Submitter` with a batch whose transactions it has all just made.
The node remembers which tag had the first OK of each of the last 57,000 or more. Another tag's OK says `taken`, and that client stamps its payment anew at once.

- It does so only if no node can hold its own earlier try. Otherwise two clients that are each first at one node could both give way, and two payments would be three.
- Saved transactions and ancestors go without a tag, since they may be the very payment of another process.
  For a batch of both kinds, the header [says which members](../bugs/closed/T1601-chain-with-anothers-links.md) it is for.
- The tag is noted at the OK, and not on arrival. A client that is refused must not displace one that is accepted.
- The new stamp is later by a random 1 to 2ⁿ ms at the n-th time, so that many rivals part in a few rounds.
- It is a header because 0.2.1 refuses a parameter that it does not know. A browser sends none, since an earlier node would refuse its preflight.

| Other option | Why not |
|---|---|
| A nonce in the envelope | The format has no such field, and wallets are written against it |
| A nonce in the payload | That is the user's signed payment |
| A random offset of the stamp | It makes a merge rarer and not impossible, and uses up the allowed clock error |
| The node says only that it is a repeat | A request that a proxy has sent twice looks the same, and would become two transactions. The case `repeated_request_is_no_second_payment` holds that history |
| A lock file for stamps | It helps only on one machine, and Node has no such lock |

Those were judged by reading. The cost of the choice was not measured: it is one hash and one table look-up for each tagged OK, and 2 MB.

**What no design closes** is [W530](../bugs/open/W530-equal-payments-at-two-nodes.md): two clients at two nodes.
