# H4: four strangers made every listener busy

- **State.** Fixed.
- **How it showed.** Strangers said that they were behind, and pulled 20 transactions a second. An idle network refused 3,288 of 3,299 submissions.
- **Cause.** Their own pulls bore out their word, and a listener's alarm then counted as its own evidence.
- **Fix.** The throttle shuts only if the node has been behind itself, or two in three of its outbound peers are. Any other alarm leaves clients a quarter more than their usual rate, and that grows while the alarm lasts (`admission/reserve.rs`).
  Such an alarm is ignored after 20 s, or if it began under less than 400 kB/s and the flood does not lag. Nothing changes on the wire.
- **Test.** The stories in `false_alarms.rs`, the tests of hearsay in `admission/tests.rs`, and the way `false-alarm` in `strangers_that_say_that_they_are_behind_make_nobody_busy`.
- **Cost.** Strangers can still [slow a rise](../../../docs/threat-model.md#what-is-not-defended) in a heavy load. In a real overload of nodes that only dial, listeners go on taking their usual rate.
- **Failed attempts.** Ignoring strangers altogether. Listeners have no symptom in `overload-mild-surge.toml`, so they took the whole load, and `busy` outlasted the surge by 19 s.
- **Attacked:** on eight real listeners. `inbound_false_alarm.py` had all 3,070 accepted. So had all 3,001 with six strangers at each that all pulled, also claimed to see overload, and paused every 15 s, under 680 kB/s. With the fix undone, four tests fail.
- **Attacked again,** after the fix of [T4](../open/T4-overload-cycle.md), which had given strangers two holds. Their alarm shut a node whose uplink was merely full, which now takes an outbound peer that is behind as well.
  And it kept a node that had really been overloaded below its usual rate, which is now back in 4 s (`hearsay_after_a_real_overload_does_not_keep_clients_below_their_usual_rate`).
  By reading, their alarm also keeps a congested listener from sending pulls elsewhere, unless it is a sole holder or drained.
