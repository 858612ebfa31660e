# H451: false landmarks cost a node more bytes than false counts

- **Kind:** Hangs and holes
- **Summary:** A peer that lies about its log makes a node fetch lists that it does not need: about 2 kB/s at first, and 1 kB/s after two minutes.
- **State:** open. It is bounded, and delays nothing.
- **Found by:** giving the stories' liar false landmarks too.
- **How it showed:** In 120 s a liar wasted 385 kB. With false counts alone it stays under 200.
- **Cause:** Each try lists the liar's log to its end, or until about 33,000 names were of no use. The rest between two tries doubles from 2 s to 64.
- **Fix, in part:** A lane ends once a list has passed the first landmark that was said to be lacking without naming it. That leaves 323 kB, since one list can hold all of a short log.
- **Test:** `protocol: a_peer_whose_landmarks_are_false_too_should_waste_no_more_than_the_budget` is expected to fail, and also fails in earnest above 400 kB.
