# W307: a question ran out of fuel among full nodes, and the payment was denied

- **State:** fixed.
- **Found by:** Testing against a record of clients' requests.
- **How it showed:** Beyond seven full listeners with three full diallers each, 10 of 10 GETs gave 404, 30 s after the OK.
- **Cause:** The node with no fuel said `Unable`. That came back as `Unsure`, which a sure outbound peer overruled.
- **Fix:** A node that forwards goes by [the one rule](../../decisions/every-peers-no.md) too, and passes a missing no on as a doubt at first hand.
- **Test:** `a_question_that_runs_out_of_fuel_denies_nothing`; on real nodes, `question_runs_out_of_fuel_among_full_nodes`.
- **Cost:** With 32 links, the peers of a full node give no 404 while that has another peer that is full or catching up. Questions about ranges are not forwarded, so a digest still leaves out what has crossed to none of its peers.
- **Failed attempts:** The first form of the rule made an exception for just this, to spare those refusals.
