# N1423: the Rust wallet gave a request of any size 5 s

- **State:** fixed.
- **Found by:** reading, in a second test of the clients and connectors.
- **How it showed:** With a scripted sponsor that takes 6 s for 60 kB, as over a thin line, every try failed.
- **Cause:** Unlike the packages, it allowed nothing for the upload.
- **Fix:** It allows what a submission has for each byte.
- **Test:** `a_large_request_has_time_to_reach_its_sponsor`.
