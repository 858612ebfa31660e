# Client packages never wrap a payment anew

**Status:** current, but that [a stamp that grows too old](../bugs/closed/N93-stale-payment-stays-unconfirmed-for-ever.md) now has an error of its own. See also [the six rules](six-rules-for-clients.md).

**Problem.** Users copied `wallet.py` and `ledger.py`, which had grown to 137 and 184 lines of retries, clock checks and moves between nodes. Neither batched, and the wallet knew one node.
A gateway that went by `accepted` lost 150 payments with a node that died at 7,000 tx/s.

**Choice.** A package for Python and one for TypeScript, with the same rules and no dependencies. The examples import the Python one, so the 31 cases that pin their old bugs now test the package.

| Question | Chosen | Other option, and why not |
|---|---|---|
| When is a payment done? | On `relayed: true`, once its parents in the same submitter are done | A receipt alone. A peer gives one for an orphan too, so a child could be reported while its parent dies with the node |
| A stamp grows too old | `Unconfirmed`, with the transaction. The caller can ask `/v1/lookups` | Wrapping anew, as the Rust client does. A dead node may hold the first envelope, and both spread when it returns |
| Batches in flight | One, with `wait_for_parents=false` | Several. A child would race its parent, and each lost race sends the chain again |
| The feed | Pages | The binary stream is faster. But pages pass every proxy, and their rules for moving had been through those 31 cases. A large set of keys is sent with each page, so use the stream for that |
| Sharing code with the examples | A link, `examples/tidewire` | Requiring an install would break the commands of the last release's guide |
| SHA-256 in TypeScript | Node's own where there is one, and else WebCrypto | A library would be the only dependency. WebCrypto alone came first, and gave 5,000 payments a second in one run on a shared core, where Python gave 32,000: each hash goes to another thread. [It now does 37,000 to 46,000](edge-measured.md) |

But for that, the other options were judged by reading, and not built.

**Test.** `clients/tests/run` builds and installs each package. A gateway submits 12,000 payments, half of them in chains, while two sharded followers read. Their node is cut off for a second, and then killed for good.

**A wrong guess.** At first each payment rested by its own count of tries. After a node's death, children were then tried while their parents rested, and rested longer themselves. The test's chains were not through after 60 s. Now a child rests with its parent.
