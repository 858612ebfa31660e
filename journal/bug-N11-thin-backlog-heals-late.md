# N11: a thin backlog from a long cut healed late

- **State.** Fixed.
- **How it showed.** One node, whose clients sent little, was cut off for 20 minutes. Its backlog took 40 to 59 s to spread. Sixteen seeds of the search took 30 to 48 s.
- **Cause.** As [N9](bug-N9-old-stamps-hide-a-backlog.md): few of the many parts that differed were followed.
- **Fix.** The sweeps. It now takes 11 s.
- **Test.** `a_thin_backlog_from_a_long_cut_is_found_among_wrong_clocks`, with `thin-backlog.toml`.
- **Cost.** That of the sweeps.
