# An import succeeds only by a balance that adds up

**Status:** current. It replaces how [the first design](import.md) came to its verdict.

- **The problem.** Status 0 lets the operator remove the only copy, and it meant only that nothing had complained. It came after failed reads ([L87](../bugs/closed/L87-import-complete-after-failed-reads.md)), in another network ([L88](../bugs/closed/L88-import-into-another-network.md)) and by a wrong clock ([L89](../bugs/closed/L89-import-calls-living-payments-expired.md)).
- **The choice.** Three accounts must add up, each in one place.
- **The number.** One failing disk had left 27,000 of 40,300 payments behind with status 0.

| Account | Each must be | Where |
|---|---|---|
| Bytes | A record, an index, filler, or beyond the last sync; and each segment has its count | `store/src/survey.rs`, `export.rs` |
| Records | Synced at the node, expired, or an orphan behind a torn write | `tidewire/src/import/tally.rs` |
| Terms | The same network and rule, no shorter life, a confirmed clock, one run of the node | `tidewire/src/import/terms.rs` |

## One reading

| Option | Why not |
|---|---|
| Keep `verify` beside the sender, and merge their findings with more care | A failing disk answers each reading differently, so each rule for merging needs an exception |
| Verify first, and then send | The same, and it reads a dying disk twice |
| **The sender is a visitor of `verify`'s own reading** | Chosen |

The first two were only reasoned.

## Whose clock

Any of these confirms that the newest of the expired has expired, to within `max-clock-error`:

- the time of most of the node's peers;
- the earliest that it can be by the `state` beside the pool, which `adopt` goes by too;
- the record's own time of admission, which matters only under `--source-ttl`;
- the operator.

The source's `state` can also object: by its reckoning, within one boot, or by a clock by which it has accepted what it would still keep. Only the operator overrules that.

Inbound peers count here, though they confirm nothing to a node. They can only bear out what the node's clock and the command's both say, and a first seed has no others.

## A node that stays busy

The command's patience began anew whenever a batch shrank, so it could have followed the edge of expiry until nothing was left to send. That was only read. Now only an OK renews it.
That a node with a disputed clock stays `busy`, and the import fails, is as promised.
