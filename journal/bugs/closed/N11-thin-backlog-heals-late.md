# N11: a thin backlog from a long cut healed late

- **State.** Fixed.
- **How it showed.** One node, whose clients sent little, was cut off for 20 minutes. Its backlog took 40 to 59 s to spread. Sixteen seeds of the search took 30 to 48 s.
- **Cause.** As [N9](N9-old-stamps-hide-a-backlog.md): few of the many parts that differed were followed. The seeds of the search had two more causes. A slice that was unlike the node's was taken for all new, so if it was a tenth new, the window never opened, and slices came one in each round trip. And a node that had been cut off sent its peers elsewhere though its uplink was idle.
- **Fix.** The sweeps. It now takes 11 s. A pull takes up to 16 times as many slices if the last ones brought less than expected, and slices are spread only while some outbound peer's answers queue. The sixteen seeds now take 9 to 24 s.
- **Test.** `a_thin_backlog_from_a_long_cut_is_found_among_wrong_clocks`, with `thin-backlog.toml`, and `slices_that_bring_less_than_expected_do_not_come_one_in_each_round_trip`.
- **Cost.** That of the sweeps. A peer can have the node describe 16 slices for each transaction that it sends.
- **Attacked.** 199 fresh seeds of the wider search passed.
