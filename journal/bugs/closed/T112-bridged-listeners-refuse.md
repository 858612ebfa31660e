# T112: listeners that only a dialler joins refuse 404s when a load with wrong clocks begins

- **State:** closed. Its case was expected to fail, and passed both runs on two later builds. Which change cured it was not traced. It needs no fault, and nothing is lost or denied.
- **Found by:** Testing of readiness.
- **How it showed:** One dialler joined two pairs of listeners. Once 2,000 payments a second began, half of them with wrong clocks, all five nodes refused 404s for 40 to 55 s. The machine was crowded.
- **Cause:** Not traced. The length fits a conduit that closes, and rests for 30 s. It may be a form of [T79](T79-fed-by-pulls-among-wrong-clocks.md).
- **Tried:** Nothing.
- **Test:** The case `bridged_listeners_refuse_404s_for_50_s` used to fail in most runs. CI does not run it.
