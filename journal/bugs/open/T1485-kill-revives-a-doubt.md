# T1485: a kill brings back the doubt about a loss that was mended

- **Kind:** `not_ready` without need
- **Summary:** A node that is killed within 5 s of mending a loss doubts it again. If the peer that vouched has gone, it refuses digests and 404s of those stamps until expiry.
- **State:** open, and no fix has been tried. It came with [the doubt about losses without IDs](../../decisions/losses-without-ids.md).
- **Found by:** a test of the fixes to losses and to the rules of time.
- **Cause:** By reading. The end of a loss is saved only at the next check of files.
- **To try:** Have `settle` wake the compactor.
- **Test:** The case `kill_brings_back_the_doubt_about_a_mended_loss`.
