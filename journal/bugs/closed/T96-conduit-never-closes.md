# T96: after one cut, a node that only dials stayed a conduit for good

- **State:** fixed. It came with the fix of [T79](T79-fed-by-pulls-among-wrong-clocks.md), and was in no release.
- **Found by:** the attack on that fix.
- **How it showed:** Four listeners were cut off from each other for 8 s. A dialler that had a quicker way to each then uploaded 2.5 times the traffic, for as long as it was watched.
- **Cause:** A conduit stays open while its peer takes much, and a listener takes from whoever announces first. That measured being sooner, and not being needed.
- **Fix:** A conduit announces half a second late. And it opens a second sooner, since with that delay a peer among wrong clocks was unready for longer at first.
- **Test:** `protocol: a_dialler_stops_flooding_on_after_a_cut_though_its_way_is_the_quickest`; the case `conduit_never_closes`.
- **Cost:** That half second, for what has no other way. A conduit that saves more than that stays open.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
