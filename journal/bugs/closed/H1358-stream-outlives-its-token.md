# H1358: a stream of submissions outlived its token

- **State:** fixed.
- **Found by:** a test of the clients and connectors.
- **How it showed:** After its token was replaced, a stream stayed open and answered pings. It took no transaction.
- **Cause:** Only a part checked the token, and a ping makes none.
- **Fix:** A stream watches the tokens as a read does. It ends with `unauthorized` or `forbidden` once all that it had taken is answered.
- **Test:** The case `stream_of_submissions_outlives_its_token`.
