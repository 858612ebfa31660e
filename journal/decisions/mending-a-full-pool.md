# Mending a full pool

**Status:** current.

A full node must get back what damage has taken, while its peers offer far more than it can hold. Whatever is not told apart from that backlog loses the race for the room.

| Design | What happened |
|---|---|
| Take anything, up to the size before the loss (`c017696f`) | The one lost payment did not come |
| Remember the slices, and lend them 96 KiB ([T200](../bugs/closed/T200-full-node-does-not-mend.md)) | That one came. It failed in [eight other forms](../bugs/closed/N137-full-node-mends-only-a-little.md) |
| Remember the IDs, and keep their room | All eight pass |

The wrong guess behind the second was that a large loss "has made room anyway". It has, and the backlog takes that. It also overlooked that a segment's index nearly always outlives its records, and has their IDs.

Each part answers one form. They were not measured apart.

| Part | The form that needs it |
|---|---|
| The room of what is lost counts as taken | More than 96 KiB lost |
| IDs in place of slices | A peer has more in the same slice |
| The file `lost` | A restart before the peer is back |
| Batches in the order of the log | A chain, since a fetch keeps only 16 early children |
| Each slice's share, where the index is gone | A file that is cut short under a running node |
| A file in quarantine does not count against mending | A bad sector |

A batch is at most 64 transactions or 64 KiB, and waits 0.4 s like any fetch by name. So a full node mends at most 160 a second, which is far less than a node with room pulls. That is why no more than a 16th of the pool is kept: two whole segments at least.

## Where only the slices are known

| Design | What happened |
|---|---|
| Ask a peer for the names, and fetch those (`58c51d32`) | Of a chain of 982, none came in 60 s. Of 981 in fifty chains, 219 came in 30 s ([N140](../bugs/closed/N140-full-node-and-a-cut-chain.md)) |
| Keep no room, and leave it to the ordinary repair (`5d1a3c28`) | All but 40 came in a second, but only since that node had next to no backlog |
| Have the peer name its earliest first | Not built. It needs a new message, older peers would not help, and fetches bring 160 a second |
| Let the ordinary pulls run for those slices | Not built. Their ends count as proofs, and a full node drops much of what comes |
| A pull of its own, which proves nothing | All fifty chains are back in a second |

Such a pull asks for 256 at most, and 64 more in case the peer has others there. Nothing tells those from what was lost, so it takes 16 KiB of them for a whole loss. With 64 KiB for each pull, [a third of the loss stayed away](../bugs/closed/N145-spare-payments-take-the-kept-room.md).

A start learns the slices of a segment that has gone from a copy in its `.count`, at 16 B each. With it all 1,000 came back, and without it none.

## The file

Since [W471](../bugs/closed/W471-damaged-only-copy-is-denied.md), answers rest on it, and it is written before the rewrite. Until then no answer did. It was written after the rewrite, and a crash between the two, or damage to it, leaves [N138](../bugs/open/N138-full-node-and-a-loss-without-a-trace.md).
