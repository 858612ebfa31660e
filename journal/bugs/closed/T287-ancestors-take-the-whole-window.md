# T287: new payments with old parents made a catch-up crawl

- **State:** fixed.
- **Found by:** Testing of the clients' record against the promises.
- **How it showed:** A node with one peer lacked 100,000 payments of the last 110 minutes, over a round trip of 300 ms. While 200 new ones a second spent old ones, it gained about 220 a second, on idle lines and processors. `16d6c9c3` took 16 s.
- **Cause:** Ancestors of new payments are asked for by name, ahead of history, and took the supplier's whole window. Only history opens that window, so it stayed small. That ended only at 10,000 orphans. It was not bisected, but `008d2c20` changed when it ends.
- **Fix:** They get half of the window (`Stream::ask_for_parents`). The catch-up takes 15 to 16 s.
- **Failed attempts:** A story of the same network did not show the crawl, and was not kept. Over nine speeds and lengths of its slow start it took 8 to 29 s with the fix, and 8 to 26 s without.
  In its slowest run the supplier's limit for orphans held it to 5,000 a second. Lifting that limit for history, at a peer within its share, changed nothing there.
- **Test:** The case `new_children_make_a_catch_up_crawl`. Without the fix 94,629 are lacking after 30 s.
- **Cost:** Ancestors come half as fast until the window has opened.
