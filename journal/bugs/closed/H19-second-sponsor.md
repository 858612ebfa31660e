# H19: a replay through a payer's second sponsor made a second valid transaction

- **State:** fixed.
- **How it showed:** A stranger cut the draft out of an overheard transaction, had the other sponsor endorse it, and so used
  up the payer's limit there.
- **Cause:** A draft was all that a sponsor asked for, and it names no sponsor.
- **Fix:** The wallet sends a request: the draft and the sponsor's key, signed by the payer. That signature is in no
  transaction, so the rule is unchanged, and nodes and their folders need nothing. A listed sponsor that is itself dishonest
  can still endorse what it overhears, as it can any spam.
- **Test:** the case `second_sponsor_replay`, now against the stock sponsor, whose requests are signed in the same way.
- **Cost:** The example's wallets and sponsors must be upgraded together. One more request and one more signature for each
  payment.
- **Attacked:** by reading what the request's signature covers, and by taking out the check of the sponsor's key, which fails
  its test.
