# H47: strangers that read nothing make a listener keep 160 MB of answers

- **State:** fixed. It is H9 in another queue.
- **Found by:** testing of hostile clients and peers.
- **How it showed:** 120 strangers blocked their links, and each sent 4,000 pulls for empty slices. The node grew from 14 MB to 177.
- **Cause:** The limit for all links together counted the transactions in the answers, and these had none.
- **Fix:** What answers take beside their transactions is counted too. Once that is 8 MiB on all links together, a link that has 64 KiB of it and asks for more is closed.
- **Test:** `protocol: a_crowd_that_reads_nothing_cannot_have_thousands_of_empty_answers_kept_for_each`, and the case `unanswered_pulls_of_deaf_strangers_take_memory`.
- **Cost:** During such an attack, an honest peer that has some hundreds of requests unanswered is closed too.
