# T236: across a very slow full node, pacing outlasts the overload

- **State:** open. It came with the fix of [N103](../closed/N103-never-busy-behind-a-full-peer.md).
- **Found by:** The stories for that fix. It was not shown on real nodes.
- **How it showed:** A full node reads its links 500 ms late, so payments take 5 to 14 s to cross under any load. Three minutes after an overload, 9% of a light load is still refused.
- **Cause:** The wait never becomes prompt, and pulls come in lumps. A pause between them passes for lost ground, which lowers the limit.
- **Failed attempt:** Requiring lost ground over 20 s too cured it, in a build that left a circuit 94 s behind in another story.
- **Test:** `busy::pulled::a_long_way_does_not_keep_clients_out_once_they_have_been_paced` is expected to fail.
