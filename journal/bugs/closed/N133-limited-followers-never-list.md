# N133: under `reads-per-second`, the packages' followers fell ever further behind

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** With 2 reads a second and 4,000 tx/s, Python and TypeScript lost 2,000 a second. `watch` kept up.
- **Cause:** A listing was asked for only just after a page, which had taken the allowance. Its 429 passed for a proxy that lets only pages through, and listings rested for a minute.
- **Fix:** After a 429 the follower waits as told, and asks for the listing once more. If that is refused too, listings rest for 5 s.
- **Not built:** To ask until it is granted. A limit on streams can refuse every listing while pages are served.
- **Test:** The case `followers_under_a_read_limit_fall_ever_further_behind`.
- **Cost:** A follower with a backlog and no stream to spare idles for a second in six.
