# H20: a stream went on after its token had been replaced

- **State:** fixed.
- **How it showed:** after SIGHUP had replaced a leaked token, a stream that was opened with it still showed every new
  payment.
- **Cause:** the token was checked only when a request began.
- **Fix:** every read is raced against the replacement of the token that let it in. A wait gets 401, and a stream is broken
  off. Those of a token that stays go on.
- **Test:** `what_a_token_has_opened_ends_when_it_is_replaced`.
- **Cost:** none.
- **Attacked:** by reading, and by taking the fix out, which fails its test. An upload that had begun under the old token could
  still be taken, within its minute. The token is now checked again once the body has come:
  `an_upload_is_not_taken_if_its_token_is_replaced_before_it_ends`.
