# W570: a pool that went back during an upgrade was not noticed

- **State.** Fixed. No release had it.
- **Found by.** Reading what [the pledge](../../decisions/pledge.md) had replaced.
- **How it showed.** A node of 0.2.1 was stopped with a payment that no peer had, and its pool went back to a snapshot. Started as 0.2.1 it answered 503, and said why. Started as this release, it and its peer answered 404, and logged nothing.
- **Cause.** The note of 0.2.1's clean stop was taken for no pledge at all, and overwritten.
- **Fix.** A start holds the pool against that note, as 0.2.1 did. If a submission was unconfirmed, all earlier stamps are then in doubt until `pool-has-vanished` is removed.
- **Test.** The case `pool_goes_back_during_an_upgrade`, which needs a build of 0.2.1.
