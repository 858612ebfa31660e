# H451: false landmarks cost a node more bytes than false counts

- **Kind:** Hangs and holes
- **Summary:** A peer that lies about its log makes a node fetch lists that it does not need: about 2 kB/s at first, and 1 kB/s after two minutes.
- **State:** open. It is bounded, and delays nothing.
- **Found by:** giving the stories' liar false landmarks too.
- **How it showed:** In 120 s a liar wastes 311 kB. With false counts alone it stays under 200.
- **Cause:** Each try lists the liar's log to its end, or until about 33,000 names were of no use. The rest between two tries doubles from 2 s to 64.
- **What has helped:** A lane ends with the list that passes the first lacking landmark without naming it. That took 385 kB to 311. A liar that puts its landmarks far ahead avoids it. The rest is samples and first lists.
- **Test:** `protocol: a_peer_whose_landmarks_are_false_too_should_waste_no_more_than_the_budget` is expected to fail, and also fails in earnest above 400 kB.
