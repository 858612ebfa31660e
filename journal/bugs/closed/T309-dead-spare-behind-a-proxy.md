# T309: a dead spare behind a proxy made a limited `submit` give up its input

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** 602 of 1,200 lines were paid. With the spare dead and no proxy, all were.
- **Cause:** A glance took the proxy's 502 for a sign of life. The batch that followed got 502 too, which leaves a doubt and so rules a new envelope out.
- **Fix:** A glance asks for `/healthz`, and an answer of 500 or more fails it. It also comes before a spare is sent what another node has found too old.
- **Failed attempts:** With glances only at a limit, the last 32 lines still failed: their batch met no limit, only `clock`.
- **Test:** The case `dead_spare_behind_a_proxy_ends_a_limited_submit`.
- **Cost:** One short request before such a try.
