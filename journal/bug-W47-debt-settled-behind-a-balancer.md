# W47: another listener behind a load balancer settled a debt

- **State:** partly fixed.
- **How it showed:** In a story. A new node's seed led to a listener that showed it payments and went away. The next dial led to another listener, and the node then denied them. A visit could do the same.
- **Cause:** A listener draws a new key at each start, so a debtor was known again by its address.
- **Fix:** A listener says for how long it has been running. One that was running when the debtor's link came up is not the debtor. The address is then visited, although it has a link, until the balancer leads to the debtor.
- **Test:** `what_the_debtor_has_shown_is_not_denied_and_is_fetched_once_the_balancer_leads_to_it`, and the two after it.
- **Cost:** One message on each link, Uptime, behind feature 256. A peer learns when a listener started. A dial every 3 s while such a debt lasts.
  If the balancer never leads to the debtor again, that is one that is [gone for good](bug-T33-unproven-for-a-lifetime.md).
- **Failed attempts:** A pseudonym for listeners, on paper. A debtor that is back with an empty folder has a new one, so it could never settle what it has lost, and the node would not be whole until that expired.
- **Attacked:** Both fuzzers now send Uptime, up to the greatest number. In 30 stories a listener restarted four times with a new key, among wrong clocks and starved nodes. There were as many dials as without the feature, and no debt was left.
- **Still open:** `nor_does_one_that_has_restarted_since` is expected to fail. A listener that has started since then says just what the debtor would after a restart. Nor is one of 0.1.0 told apart.
  And the node forgets when the link came up if it restarts itself. The wall clock could keep that, but if it had been ahead, a debtor that is back would never be known again.
  Seeds that each lead to one listener avoid all of it.
