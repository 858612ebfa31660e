# T2034: `verify` overlooks damage to spare shares and to the pledge's rows

- **Kind:** Stops, warnings and costs
- **Summary:** `verify` does not report a flipped bit in `pool/shares-*`, or in the rows of the pledge. Neither holds a payment, and a start doubts what they stood for.
- **State:** open, and no fix has been tried.
- **Found by:** a test of the operator's tools.
- **Cause:** It reads only the first copy of the shares. The pledge's outline stands in for rows that do not match their checksum, as after a crash, even if the stop was clean.
- **Test:** The case `verify_overlooks_damaged_shares_and_pledge_rows` is expected to fail.
