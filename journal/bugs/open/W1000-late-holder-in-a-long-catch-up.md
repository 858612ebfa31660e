# W1000: a long common catch-up does not wait for a holder that comes late and far away

- **Kind:** Wrong answers
- **Summary:** If nodes have been catching up together for over 30 s, and a further holder then links to one of them, a node five links from it can give a digest without its payments while they are still on their way.
- **State:** open. It came with the fix of [T960](../closed/T960-common-start-never-ends.md), whose page names it as the price. The build before that fix gets this history right.
- **Found by:** a second reading of that fix.
- **Cause:** After 30 s a node goes by the least doubt that each peer has said, unless that peer has it at first hand. So the doubt that a late holder causes stops after two links. In the story, the node at the far end of a row of five gives a digest and a status without `partial`. No 404 was given, since those questions are forwarded.
- **Not fixed:** A doubt is only a number, so a node cannot tell a late holder's from that of a node that has just restarted. Heeding both is T960 again. A doubt would have to say whether its cause has shown a backlog.
- **Test:** `protocol: a_long_catch_up_should_wait_for_a_second_holder_that_comes_late` is expected to fail.
