# N96: TypeScript's follower never got a page through a thin line

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** At 256 kbit/s it got none of 1,500 payments in 120 s.
- **Cause:** Its 15 s were for the whole answer.
- **Fix:** The timer starts anew at each chunk. Both packages also send smaller batches after one has timed out.
- **Test:** The case `typescript_follower_never_gets_a_page_on_a_thin_line`; `batches_shrink_after_a_timeout_and_then_grow_again` in `clients/tests/requests_in_parts.py`.
- **Cost:** None known.
