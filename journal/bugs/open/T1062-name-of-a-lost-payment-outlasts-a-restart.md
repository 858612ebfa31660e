# T1062: the name of a lost payment stops digests until it expires, if the node has restarted

- **Kind:** `not_ready` without need
- **Summary:** If a payment's only copy is destroyed, a node that was told its ID and has since restarted refuses digests of that stamp until it expires, though the holder is back. So do its peers. `tidewire forget missing` ends that.
- **State:** open. It is what was left of [T182](../closed/T182-name-outlives-every-copy.md), and had been kept in T33, which is closed. No answer is wrong.
- **How it showed:** In two worlds of the random search on real nodes, in each of which a node stops, and a peer comes back with an old or empty folder. 4100004 failed in four runs of four, and two of two on 0.2.1. 4100368 failed in two of four, and none of three on 0.2.1.
  World 4400475 looks the same. The status had 1 to 13 `missing`, and no gap. The promise is that digests stop waiting 30 s after that peer has caught up without them.
- **Cause:** By reading: a name is saved without its peer (`holdings/named.rs`), so after a restart no return writes it off.
- **Test:** None in this repository.
