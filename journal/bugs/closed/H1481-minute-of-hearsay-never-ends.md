# H1481: the minute of hearsay never ended once its peer had gone

- **State:** fixed. It came with the fix of L1550, and was in no release.
- **Found by:** a test of the fixes to losses and to the rules of time.
- **How it showed:** After a reboot, a peer told the time as hearsay and left. 105 s later the node was still `busy`.
- **Cause:** The minute was checked only at a word, or at a link's end.
- **Fix:** It is checked whenever the clock is read.
- **Test:** The case `minute_of_hearsay_never_ends_once_the_peer_has_gone`.
