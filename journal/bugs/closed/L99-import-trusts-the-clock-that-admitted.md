# L99: an import called living payments expired, if the source had taken them while its clock was ahead

- **State:** fixed. It was a hole in the fix of [L89](L89-import-calls-living-payments-expired.md).
- **Found by:** testing of the operator's tools.
- **How it showed:** A relay was three hours ahead, and served by its seeds' time. Their site was lost, and it was retired into a new node on its machine: `Complete. … Expired: 100`. The runbook then removed the only copy of payments that were seconds old.
- **Cause:** A payment needed no confirmed clock if it had expired by its own time of admission. But that time is the source's wall clock, which was the very one that was wrong.
- **Fix:** That exception is gone. Whatever is called expired needs a confirmed clock.
- **Test:** The case `import_trusts_the_clock_that_admitted`.
- **Cost:** A pool that is given a shorter `ttl` than it was filled under needs a confirmed clock too. W260's case had relied on the exception, with files just like this case's, and now vouches for the clock.
