# T236: across a very slow full node, pacing outlasts the overload

- **State:** fixed. It came with the fix of [N103](N103-never-busy-behind-a-full-peer.md).
- **Found by:** The stories for that fix. It was not shown on real nodes.
- **How it showed:** A full node reads its links 500 ms late, so payments take 5 to 14 s to cross under any load. Three minutes after an overload, 9% of a light load is still refused.
- **Cause:** The wait never becomes prompt, and pulls come in lumps. A pause between them passes for lost ground, which lowers the limit.
- **Failed attempt:** Requiring lost ground over 20 s too cured it, in a build that left a circuit 94 s behind in another story.
- **Fix:** The wait and the loss of ground go by at least three quarters of the best pace that the peer has lately shown. All of the light load is accepted.
- **Also tried:** Going by all of the best pace cured it, but payments then took 16.9 s across a capped full node. Three quarters for the wait alone still refused 1%, since a lull set a new limit.
- **Test:** `busy::pulled::a_long_way_does_not_keep_clients_out_once_they_have_been_paced`.
