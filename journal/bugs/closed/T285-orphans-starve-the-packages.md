# T285: under a limit, orphans made the packages' other payments late

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** At 40% of the limit, with half of the payments naming a lost parent, the others took up to 96 s in place of 0.1.
- **Cause:** At a limit none overtook another, so each orphan was tried again before any later payment had its first try. Each 429 also renewed its patience.
- **Fix:** Four orphans a second keep their place, and the rest go last. A limit no longer renews their patience. One whose parent has been submitted since is no orphan.
- **Not built:** To put all last. At a lasting limit, one whose parent has come from elsewhere would never be tried.
- **Failed attempt:** Four in each batch left 29 s, since batches follow each other at once.
- **Test:** The case `orphans_starve_the_packages_other_payments_under_a_limit`.
- **Cost:** At a lasting limit, many children of a late parent from another client can end `Unconfirmed`.
