# W1000: a long common catch-up does not wait for a holder that comes late and far away

- **How it showed:** If nodes have been catching up together for over 30 s, and a further holder then links to one of them, a node five links from it can give a digest without its payments while they are still on their way.
- **Origin:** No release has it. It came with the fix of [T960](T960-common-start-never-ends.md), whose page had named it as a price, and not as a wrong answer.
- **Found by:** a second reading of that fix.
- **Cause:** After 30 s a node goes by the least doubt that each peer has said, unless that peer has it at first hand. So the doubt that a late holder causes stops after two links. In the story, the node at the far end of a row of five gives a digest and a status without `partial`. No 404 was given, since those questions are forwarded.
- **Fix:** That fix has been taken out, since a refusal comes before a wrong answer. A doubt is only a number, so a node cannot tell a late holder's from that of a node that has just restarted. Heeding both is T960 again. A doubt would have to say whether its cause has shown a backlog.
- **Test:** `protocol: a_long_catch_up_waits_for_a_second_holder_that_comes_late`.
