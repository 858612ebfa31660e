# W176: `curl.sh` printed a second line behind the ID

- **State:** fixed.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** A gateway answered the reading back with 502. The output then had a complaint of `cmp` too, with status 0.
- **Cause:** `cmp` writes that to standard output.
- **Fix:** It is silent, and the script says on standard error that the payment could not be read back.
- **Test:** The case `curl_sh_prints_more_than_the_id`, which CI runs.
- **Cost:** None.
