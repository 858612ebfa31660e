# N131: after a cut, chains stayed minutes behind a very thin line that alone joins six peers

- **State:** fixed.
- **Found by:** The search for `busy`, in one of 500 fresh worlds (seed 630270). It was not shown on real nodes.
- **How it showed:** A node with 30 kB/s is all that joins six peers, of which one is full. It is offered chains in bursts, and is cut off for 9 s. Over three minutes later a peer lacked 696, and the oldest had waited 146 s. The line was mostly idle.
- **Cause:** A drained node serves peers that insist on a slice only in proportion to the first copies that others pull. Once one peer had everything there were none, so the other five were refused for good.
  The exception for an idle line did not hold while the node's own submissions had a window, nor once it had been idle for a while.
- **Fix:** A second after the last first copy, nobody waits for a share of them (`pull/spreading.rs`). The backlog now arrives 54 s after the cut, where the line needs about 35 s for all that was accepted by then.
- **Failed attempts:** [Pacing by pulls](../../decisions/pacing-by-pulls.md#for-links-too). Serving them once nothing at all has been sent for half a second: each short answer then had the other peers refused for 3 s more, and the oldest still waited 44 s after 90 s.
- **Wrong guess:** That comparisons took the line. They only filled what the refusals left.
- **Test:** `busy::chains_catch_up_on_a_very_thin_line_beside_a_full_peer`, which was expected to fail.
- **Cost:** Repeats then compete with the node's own submissions, as at any node that is not drained. In that world one later burst, at one and a half times what the line carries, still takes 14 s.
