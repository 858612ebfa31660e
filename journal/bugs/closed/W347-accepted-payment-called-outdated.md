# W347: clients advised paying anew for a payment that they had seen accepted

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** A cut-off node accepted it, and was down when the patience ended. The spare found the stamp too old. All three clients said to submit anew, and the old payment then spread.
- **Cause:** They went by each node's last answer alone.
- **Fix:** What any node has accepted in this call is `Unconfirmed`, and never `Outdated`.
- **Test:** The case `accepted_payment_is_called_outdated`.
- **Cost:** If that node has died for good, it takes a second call with the same bytes to hear `Outdated`.
