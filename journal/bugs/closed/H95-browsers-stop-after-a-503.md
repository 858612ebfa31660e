# H95: a browser stopped following events for good after a 503

- **State:** fixed.
- **Found by:** reading the HTML standard against what the API assumed.
- **How it showed:** An `EventSource` that brought another node's cursor to a node that had just started was closed, and never asked again. Only `wallet.html` went on, by code of its own.
- **Cause:** A browser reconnects after an answer that ends, but not after any status other than 200.
- **Fix:** `/v1/admissions/events` answers 200 in place of 503, with the problem as a comment and `retry: 1000`, and closes. `wallet.html` leaves a single node to the browser. It still reconnects by itself after a proxy's 502, or among several nodes.
- **Test:** *needs no code of its own to go on following when a node is not ready*, in `.ci/browser`, with Chromium.
