# W51: a partial listing gives a child whose parent is lost

- **State:** open. While the parent is lost, two promises conflict, and no answer keeps both.
- **How it showed:** A lone node accepted a parent and its child, and the parent's record was damaged. `follow=false&partial=true` then listed the child alone. No child is to be listed before its unexpired parent.
- **The conflict:** The node holds the child, and must keep it, since it has accepted it. It lacks the parent, which it cannot list.
  A listing is to have a line for each transaction held. With the child's line it breaks the order, and without that line it is incomplete.
  Only a refusal breaks neither, and `partial=true` is the one way to ask a node that lacks something for what it has.
- **The choice:** It lists the child, so that what a damaged node holds can be copied out. Nobody gets that without asking for it:
  without `partial=true` the listing is refused, and a follower is given the child only after its parent is back.
- **Not tried:** From the first such child on, parents that have come back may be listed late too. Nothing forces that.
- **Test:** `nor_should_a_partial_listing_give_one` is expected to fail. `no_descendant_of_a_lost_transaction_is_accepted_or_followed_until_it_is_back` demands the other promise of the same listing.
