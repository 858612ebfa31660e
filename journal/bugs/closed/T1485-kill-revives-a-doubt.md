# T1485: a kill brings back the doubt about a loss that was mended

- **State:** fixed. No release had it.
- **Found by:** a test of the fixes to losses and to the rules of time.
- **How it showed:** A node was killed within 5 s of mending a loss, and doubted it again. The peer that had vouched was gone, so it refused digests until expiry.
- **Cause:** The end of a loss was saved only at the next check of files.
- **Fix:** It is saved at once, whether a replica, a digest or the operator has ended it.
- **Test:** The case `kill_brings_back_the_doubt_about_a_mended_loss`.
