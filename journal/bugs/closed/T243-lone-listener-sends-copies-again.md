# T243: a lone listener on a thin uplink sometimes sends its backlog three times

- **State.** Fixed.
- **Found by.** Testing of the whole suite.
- **How it showed.** The case of [T61](T61-lone-listener-sends-all-a-copy.md) had not healed in 40 s, where the line needs 13. In eight runs of each, side by side, `16d6c9c3` took 16 to 19 s and `039f4492` 17 to 23. `ec974989` failed twice, and `e01ade2e` once.
- **Cause.** Traced by a log of every pull at the holder. A stream that had to insist on a slice also insisted on all older ones, which is the same thing while it goes oldest first.
  But of a long backlog the last half minute comes first. If one slice of that took over 3 s to come from another dialler, the whole history was insisted on. The eight then pulled the same slices in step, and six of every seven bodies were repeats.
- **Fix.** A refusal in the last half minute has the stream insist only there (`pull/stream/supplier.rs`).
- **Test.** `large_backlogs::nor_if_they_have_had_to_insist_on_the_newest_part_of_a_long_backlog`. Its six timings take 21 to 27 s. Without the fix, four of them take 44 to 65 s.
- **Wrong guesses.** That the changes to evidence, callbacks or questions had caused it. The rule is older than those. Whether they made its trigger more likely is not known: eight runs of each build are too few to tell.
  That snapshots or parities filled the line. Two earlier failures were put down to a crowded machine, after one rerun each.
- **Cost.** None was seen.
