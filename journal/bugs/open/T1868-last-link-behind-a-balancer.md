# T1868: a node behind a balancer can lack its last link for over ten minutes

- **Kind:** Stops, warnings and costs
- **Summary:** If a cut leaves barely enough listeners behind a load balancer, a node can lack one of its outbound links for over ten minutes. Payments are relayed.
- **State:** open.
- **Found by:** a story whose set-up failed once other changes had moved its random draws.
- **Cause:** Not traced. It is the balancer's luck which listener each dial reaches, and four of the five others must be found.
- **Tried:** A dial that the balancer leads across the cut goes unanswered, and lengthens the next pause as if it had met a known peer (`links/balancers.rs`). Not counting those filled the story's links in 50 s.
  But 2 of 12 seeds then still had not after 20 minutes, so there is another cause, and it was not kept.
- **Test:** The story `each_side_should_have_filled_them_within_ten_minutes` is expected to fail. Another change of the draws may make it pass.
