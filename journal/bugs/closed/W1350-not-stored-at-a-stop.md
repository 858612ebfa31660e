# W1350: a stop called waiting children `not_stored`, and then admitted and relayed them

- **State:** fixed.
- **Found by:** a test of the core, which checked a record of clients' requests against the pools.
- **How it showed:** A gateway had four streams on which children were a little ahead of their parents, and got SIGTERM. 1,400 to 5,900 payments that were answered `busy` with `cause: not_stored` were then in its peer's pool.
  A client that reads that cause may wrap the payment anew, and so pay twice.
- **Cause:** The driver closed a waiting batch itself, with a verdict of its own for each child. At a stop it never told the protocol, so a parent that was already under way released them.
  The two other callers, for a full waiting room and for a replaced token, told the protocol only afterwards. A tick that was due in that very call could admit a child first.
- **Fix:** Only the protocol's verdicts close a batch. All three callers withdraw the children, and pass on what the protocol answers for each.
- **Test:** `a_child_that_a_stop_has_called_not_stored_is_not_admitted_behind_its_parent`, and the case `child_that_is_told_not_stored_at_a_stop_spreads`.

The other ways to `not_stored`, and to a stream's last line, were read:

| Way | Why it is true |
|---|---|
| A stop, a limit, memory, the validator's queue, a body that is late | The driver has not been given the transaction |
| The driver is late | The batch is taken back out of its slot, or else gets no such answer |
| The protocol's `busy` | It is given in place of the admission, and the asker is gone from the waiting room |
| A failed sync, a stalled driver, an OK that is taken back | They have no cause |
| The last line | It follows the end of every part and early child. A part that ends the stream was refused before the driver |

The cause speaks of one member. A request that has the same transaction twice may get `not_stored` for one and `accepted` for the other.
