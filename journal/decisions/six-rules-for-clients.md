# Three clients keep six rules, and one table of faults holds them to those

**Status:** current.

**Problem.** The rules were copied by hand into Rust, Python and TypeScript, and had drifted. Testing found over 20 bugs, most in plain use or after one fault.
Each client had its own tests, and none mixed a limit with a dead node.

**Choice.** [The guide](../../docs/developers.md#what-the-clients-do) states the rules once. `clients/tests/faults.py` runs the same plan against all three,
and holds each reported outcome against what the payee's node ends up with. It draws plans from seeds too.
One core for all three, in WebAssembly or behind a foreign interface, would end the packages' freedom from dependencies, and was not built.

| Run | `16d6c9c3` | Now |
|---|---|---|
| The table | 7 of the first 9 rows failed | 0 of 10, also with nodes of `16d6c9c3` |
| Seeds | 22 of 24 failed, with W270, W272, W319, and payments that never got through as in L86 and N93 | 0 of 160 |

The table's first run on the new code found W319.

| Question | Chosen | Other option, and why not |
|---|---|---|
| When does the patience begin anew? | When a payment gets through that is ahead of this one, or in Rust about as old | On any success. A payment that can never pass would then wait as long as traffic lasts |
| What does the outbox hold? | What can no longer be rejected | All that is queued, with removal. Another process may have a copy by then |
| Which ancestors go first? | The nearest, in doubling steps | All, oldest first. At a limit that takes longer than stamps last |
| Stamps that age at a limit, in Rust | Short batches, and a new envelope after `clock` | A silent new stamp for what no node has looked at. Built in `46b457e1`, and removed since it needs an exception to a promise |
| How does a reading end? | With a listing | A member or parameter of pages, which can starve, or fails at older nodes |
| Nodes that give no `cause` | The cautious reading | To fall back on their wording |

But for the one commit, the other options were judged by reading.

**Cost.** Payments a second, for 100,000 of 400 B at one node on loopback. Each is the median of three runs, on four cores of a crowded machine, so they are rough.
The changes were not measured one by one.

| | Before | After |
|---|---|---|
| Python submits | 16,000 | 13,600 |
| TypeScript submits | 43,000 | 28,000 |
| `submit`, in the dev profile | 149,000 | 79,000 |
| Python follows | 108,000 | 54,000 |
| TypeScript follows | 78,000 | 38,000 |

An earlier set of runs gave 36,000 and 29,000 for TypeScript's submitter, and 101,000 and 86,000 for `submit`.
