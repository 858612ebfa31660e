# W47: another listener behind a load balancer settled a debt

- **State:** fixed, since [only proof of identity settles a debt](../../decisions/who-settles-a-debt.md). `balanced_debts::nor_if_the_debtor_names_nothing` is the last form's test. The rest of this page is the way there, and its "still open" is of that time.
- **How it showed:** In a story. A new node's seed led to a listener that showed it payments and went away. The next dial led to another listener, and the node then denied them. A visit could do the same.
- **Cause:** A listener draws a new key at each start, so a debtor was known again by its address.
- **Fix:** A listener says for how long it has been running. One that was running when the debtor's link came up is not the debtor. The address is then visited, although it has a link, until the balancer leads to the debtor.
- **Test:** `what_the_debtor_has_shown_is_not_denied_and_is_fetched_once_the_balancer_leads_to_it`, and `visits_that_lead_to_yet_another_keep_their_pause`.
- **Cost:** One message on each link, Uptime, behind feature 256. A peer learns when a listener started. A dial every 3 s while such a debt lasts.
  If the balancer never leads to the debtor again, that is one that is [gone for good](T33-unproven-for-a-lifetime.md).
- **Failed attempts:** A pseudonym for listeners and nothing more, on paper. A debtor that is back with an empty folder has a new one, so it could never settle what it has lost, and the node would not be whole until that expired.
- **Attacked:** Both fuzzers now send Uptime, up to the greatest number. In 30 stories a listener restarted four times with a new key, among wrong clocks and starved nodes. There were as many dials as without the feature, and no debt was left.

## After a restart

- **How it showed:** A listener that had started since said just what the debtor would after a restart. One of 0.1.0 said nothing. And a node that restarted itself forgot when the link had come up.
- **Fix:** A listener also gives its folder's name and age. The debt keeps the name, and when the debtor last answered, in `debts.txt` too. A folder of another name that was there by then is not the debtor's.
  Once that has shown an address to lead to several, only the debtor's name or key settles the debt. A wrong clock cannot keep a debtor with its own folder from being known.
- **Test:** `nor_does_one_that_has_restarted_since`, and the five after it, fail without it.
- **Cost:** About 12 B on each link of a listener, by a message behind feature 1,024 that takes the place of Uptime, and about 30 B for each debt. Peers learn a lasting name of the listener's folder, and its age.
  These debtors are no longer known again without a `key-file`, and count as [gone for good](T33-unproven-for-a-lifetime.md):
  - One that is back with an empty folder, at an address that has led to several.
  - One that is back as 0.1.0, or with another folder that is older than its last answer. A backup that is copied back counts as new.
  - One that is back with an empty folder, if a step of either clock makes that seem older.
- **Attacked:** In 140 stories a debtor with its own address was wiped. The debt stayed in 16 with a step of a clock, as above, and in 4 with a pause: [T47](T47-wiped-during-a-pause.md).
  A restored debtor settled its debt, and so did one that delivered as 0.1.0 or under another name. A running clone, the debtor's name from another address and a second Folder settled nothing.
  A liar at the debtor's own address does settle it, with that name, a new folder, or no Folder at all.
  In 256 more the node, the debtor and the other listener each had Uptime, Folder, both or neither. No link was closed for a breach, and no debt was left.
  A denial came only where the node had no Folder, or neither listener had.

## With a new folder, or a clone

- **Fix:** A listener says [where it runs](../../decisions/where-a-node-runs.md), which decides before all of the above.
- **Test:** `nor_one_with_a_new_folder_before_that` and `nor_a_clone_of_the_debtor`.

## Still open

All that follows holds only where [that does not tell](../../decisions/where-a-node-runs.md#what-it-does-not-tell). The address has only ever led to the debtor, and then leads to a listener whose folder is newer than the debtor's last answer.
That is all that the node sees of a listener with an address of its own after a wipe, too. There it must become whole, or a wipe would cost more than time. No rule keeps both promises, and the wipe is the usual case.

Two listeners of 0.1.0 are not told apart, unless a newer one has shown that the address is shared. Nor are two that were cloned from one folder, once one of them or the node has restarted: remove `secret` from a clone.
Seeds that each lead to one listener avoid all of it.
A folder's age goes by when `secret` was made or last written. So one whose `secret` has been touched or written again seems new too, once its listener restarts. The audit's imitated loss of power did that by mistake, and both takers of `balanced` then denied a backlog.

## Why no fix is possible

Take two runs that are the same until the debtor goes. In one it is wiped, and comes back at its address. In the other a new listener of the same name is put behind that address, while the debtor is only out of reach.
With no `key-file`, the two draw their keys and folder names alike, so the node receives the same bytes in both for as long as the balancer chooses. It must therefore answer alike.
In the first it must come to give digests, since a wipe may cost only time. In the second it must not. More that a listener says of its machine, such as a hardware address, only moves the line,
since a wiped node may have a new one and a new node may have the old. A `key-file` for each listener, or a seed for each, makes the runs differ.

## Since IDs are named

What a peer shows and does not send is now [turned into IDs](../../decisions/digests-and-names.md), which are not denied until they arrive or expire, whoever passes for that peer. `protocol: nor_is_it_denied_if_the_listeners_do_not_say_where_they_run` passes,
and so does the case `named_payments_outlast_their_holder`.

**Still open** for what has no name: the rest of a backlog of over 4,096, or 512 from a dialler, what a holder had no time or upload to name, and all that a peer of `c1710f9c` has shown.
One name is enough to stop whole digests, but the others can get a 404. `nor_should_it_be_if_the_debtor_names_nothing` is expected to fail. For those, the argument above stands.
