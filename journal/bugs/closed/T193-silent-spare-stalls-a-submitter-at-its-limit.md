# T193: A silent spare made the clients give up most of a burst

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Of 1,000 payments under a limit of 100 a second, the packages confirmed 201 to 400. The table of faults showed the same of `submit`.
- **Cause:** Each 429 sent the batch to the spare, where it waited for up to 47 s.
- **Fix:** A node is first asked something short, and has at most a second for that while another serves. The packages do so at every change of node, and Rust after a limit.
- **Test:** The case `silent_spare_stalls_a_submitter_at_its_limit`; the row `spare_is_silent_at_a_limit` of `clients/tests/faults.py`.
- **Other options:** Growing rests for silent nodes need state for each, and were not built: the question takes the place of the rest that the limit needs anyway.
- **Cost:** A request for each change of node.
