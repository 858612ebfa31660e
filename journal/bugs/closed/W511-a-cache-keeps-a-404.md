# W511: a cache kept a 404 for an accepted payment

- **State.** Fixed.
- **Found by.** Testing of deployments.
- **How it showed.** A payee asked through a cache just before the payment came, and was denied it from then on.
- **Cause.** Only streams said `Cache-Control`, and HTTP lets a cache keep a 200 or a 404 that says nothing.
- **Fix.** Every answer has `no-store`, from the one place that all pass. A held transaction too, since it expires, and a token can be revoked.
- **Test.** `no_cache_may_keep_any_answer`, and the case `cached_404_denies_an_accepted_payment`.
- **Cost.** 25 bytes in each answer.
