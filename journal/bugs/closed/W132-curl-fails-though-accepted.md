# W132: `curl.sh` failed though its payment was accepted

- **State:** fixed. It is [W120](W120-status-1-when-an-answer-is-lost.md) in another place.
- **Found by:** testing of the clients.
- **How it showed:** A gateway answered the first try with 502, and the node accepted the second. The script ended with jq's status, and printed no ID.
- **Cause:** curl joined the bodies of both tries.
- **Fix:** It writes the answer to a file, which each try begins anew. Whatever is no OK ends with status 3.
- **Test:** The case `curl_sh_fails_though_accepted`, which CI runs.
- **Cost:** None.
