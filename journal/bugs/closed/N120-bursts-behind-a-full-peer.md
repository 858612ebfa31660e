# N120: an overload in bursts never brought `busy` behind a full peer

- **State:** fixed.
- **Found by:** Testing against the record of clients' requests.
- **How it showed:** A full node passed on 200 kB/s, and its peer was offered 2.8 MB every 10 s. All was accepted, and the far node lacked 35,400 after 160 s.
- **Cause:** The pacer compared the last 2 s of the load with the pace. Between bursts the peer seemed to gain ground.
- **Fix:** Once the wait is over 10 s, the load also counts as the backlog divided by its age. A limit lasts while clients reach it, for up to 90 s. In the case 54% are accepted, and none is missing.
- **Test:** `busy::pulled::so_does_one_that_is_offered_bursts`, and the case `bursts_behind_a_full_peer_are_never_busy`.
- **Failed attempt:** That alone left clients 72 payments a second of the line's 500, since the first pull of each burst showed a tiny pace. With [T236](T236-pacing-outlasts-an-overload.md)'s fix they get 210.
- **Cost:** Paced clients can save only a second of their rate, so bursts that are not retried use under half of the line. What is accepted can still be [late](T270-late-across-a-capped-full-node.md).
