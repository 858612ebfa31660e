# T1868: a node behind a balancer can lack its last link for over ten minutes

- **Kind:** Stops, warnings and costs
- **Summary:** If a cut leaves barely enough listeners behind a load balancer, a node can lack one of its outbound links for over ten minutes. Payments are relayed.
- **State:** open, and no fix has been tried.
- **Found by:** a story whose set-up failed once other changes had moved its random draws.
- **Cause:** Not traced. It is the balancer's luck which listener each dial reaches, and four of the five others must be found.
- **Test:** The story `each_side_should_have_filled_them_within_ten_minutes` is expected to fail. Another change of the draws may make it pass.
