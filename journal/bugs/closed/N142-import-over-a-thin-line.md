# N142: an import never got through a thin line

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** At 512 kbit/s none of 6,400 payments arrived, and each run said that the node does not answer. At 1 Mbit/s it failed after 5,244 of 7,000. `16d6c9c3` has it.
- **Cause:** Six batches of 512 KiB share the line, and each had 30 s however steadily its bytes flowed.
- **Fix:** The patience is for silence. While a request waits, the import asks for `/readyz` every 5 s, and gives up once that has had no answer for 30 s. The request itself has 150 s. Once one has taken over 30 s, each carries only 32 KiB. The 30 s of `busy` count from the first such answer.
- **Failed attempt:** More time alone, on the wrong guess that a node waits for a body as long as it flows. It waits a minute, so at 256 kbit/s nothing arrived.
- **Not built:** A window that opens when batches are quick. Batches that the node already holds are quick on any line, so each rerun would open it and fail again.
- **Test:** The cases `import_never_gets_through_a_thin_line` and `import_fails_below_400_kbit`.
- **Cost:** If only the connection of one request dies silently, the import fails after 150 s in place of 30. On the thinnest lines its first minute is wasted.
