# T46: a thin uplink can go unnoticed for as long as the load lasts

- **State:** open. Nothing is lost, but the backlog grows for as long as clients keep on.
- **How it showed:** In stories, a node refused nothing though it was offered 13 to 60 times its line, for all of the 25 to 80 s that were run:
  - if its only peer had been full when the load began, and had room again;
  - if each payment took the line 3 s: 60 kB at 20 kB/s, with one peer or three;
  - in some stories in which it was a listener, all its outbound peers were full, and only an inbound one took anything.
- **Cause:** Not traced. [T2](bug-T2-accepted-before-noticing.md) is about a line that is noticed, only late.
- **Test:** `and_if_that_peer_was_full_before_the_load_began` and `and_if_each_payment_takes_its_line_seconds`, in `thin_uplinks.rs`, are expected to fail.
- **Failed attempts:** None has been made. [An attempt at T40](bug-T40-busy-beside-a-peer-that-fills.md) led into the same state more often, and was undone.
