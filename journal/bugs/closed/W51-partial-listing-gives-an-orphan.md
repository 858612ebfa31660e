# W51: a partial listing gives a child whose parent is lost

- **State:** fixed, by the choice that was first rejected: see the end.
- **How it showed:** A lone node accepted a parent and its child, and the parent's record was damaged. `follow=false&partial=true` then listed the child alone. No child is to be listed before its unexpired parent.
- **The conflict:** The node holds the child, and must keep it, since it has accepted it. It lacks the parent, which it cannot list.
  A listing is to have a line for each transaction held. With the child's line it breaks the order, and without that line it is incomplete.
  A refusal would break a third: the contract says that `partial=true` is answered, and that a node serves what it holds.
- **The choice:** It lists the child, so that what a damaged node holds can be copied out, and so that the listing agrees with the partial digest. To leave it out would pass an accepted payment off as lost, and the reader can see from its body which parent is missing. Nobody gets that without asking for it:
  without `partial=true` the listing is refused, and a follower is given the child only after its parent is back.
- **Tried:** Nothing was built for that, since each of the three answers breaks a promise.
- **Test:** `nor_should_a_partial_listing_give_one` is expected to fail. `no_descendant_of_a_lost_transaction_is_accepted_or_followed_until_it_is_back` demands the other promise of the same listing.

## Parents that had come back were late too

- **How it showed:** One parent was still lost, and 3,001 others had come back. From the first child of the lost one on, the listing gave those where they lay, behind their children.
- **Cause:** Only the check moves parents ahead, and it does not while it waits, or for the records that it holds back.
- **Fix:** Such a listing looks up the parents of its lines itself, and gives first those that lie further on (`store/src/late_parents.rs`).
- **Test:** `a_partial_listing_gives_what_has_come_back_first_though_another_parent_is_still_lost` fails without it.
- **Cost:** A look-up for each parent, and up to 30 MB, in those listings alone. One that resumes from such a cursor may repeat a parent.
- **Left:** A parent that comes back, or can be read again, only after its child has been listed. And any beyond 262,144 at a time, which bounds a listing's memory.
- **Attacked:** In 960 listings of randomly damaged stores, 527 of them with such parents, no line was late, doubled or skipped, nor did a resumed one skip any. Through the API they were doubled, without end: [H38](H38-partial-listing-never-ends.md).
  The 30 MB are for each listing, and do not count against the memory for readers.

## The order wins

- **Fix:** The promise of a line for each transaction held has been given up for this case. A partial listing now goes as a stream does, and ends without what the check holds back. Its cursors owe that, so a follower gets it once the parent is back or has expired.
  The listing's own look-up of parents (`late_parents.rs`), its cursors and the chunks that could not be rewound are deleted. A trial patch had this design, and was taken over almost as it was.
  What a damaged node holds is copied out by `tidewire import`, which was the reason for the other choice.
- **Old cursors:** One that ends in `.o` and a position had left the order of parents there. It goes back to that position. The pool `c1710f9c-amid-copies` of the store's tests has such cursors from the real program.
- **Test:** `nor_does_a_partial_listing_give_one`, which was expected to fail.
- **Cost:** Such a listing waits the check's 5 s for a lost parent, and for as long as a parent lies in a damaged segment that a full disk keeps from being rewritten. It can have fewer lines than the partial digest counts.
