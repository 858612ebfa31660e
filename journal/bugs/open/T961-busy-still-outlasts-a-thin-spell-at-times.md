# T961: `busy` still outlasts a thin uplink at times

- **Kind:** `busy` without need
- **Summary:** After 45 s of a thin uplink, a listener on a busy machine can take 35 to 45 s to accept half of its load again, where the aim is 15.
- **How it showed.** The case of [T402](../closed/T402-busy-outlasts-a-thin-spell.md) failed in two runs of four on a full machine, one of them on `7fa8e656`. The share that was accepted grew by a tenth each second from next to nothing, as before that fix.
- **Cause.** Not traced. The quick growth begins only after a pause with no late pull, and may never begin while diallers are slow.
- **Test.** `busy_long_outlasts_a_thin_spell`, which passes on a quiet machine, and is unchanged.
