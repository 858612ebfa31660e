# T411: a carrier that had got room cut its circuits amid a backlog

- **State:** fixed, unless the backlog takes 30 s more.
- **Found by:** the oracle's seed 2669, once [the replay](../../decisions/replay.md) had changed its timing. It had passed by luck before.
- **How it showed:** A node held everything, and so did its only peer. It still refused 404s for some stamps until they expired.
- **Cause:** That peer had been full, and closed all circuits 10 s after it got room. The node was catching up along one, which left a debt that only another circuit could settle. None was opened again.
- **Fix:** The carrier takes no new circuits, and leaves the old ones 30 s. Their ends close them once they are idle.
- **Test:** `a_dialler_dies_while_the_disk_is_full`, unchanged.
- **Cost:** A peer can have a former carrier copy its cells for 30 s longer.
