# T208: a seed waited behind 16,000 silent addresses

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** Five of six nodes that started on the small side of a partition had no peer after 90 s.
- **Cause.** A seed drew the same lot as any entry.
- **Fix.** A node that has no outbound link after 2.5 s, and whose dials go unanswered, keeps one dial of a seed going.
- **Test.** `a_new_seed_is_soon_dialled_however_many_silent_addresses_the_book_has`, and the case `seed_waits_behind_a_silent_address_book`.
- **Cost.** Seeds get more dials from nodes that are cut off.
- **Failed first.** The rule applied to any node without a link. The seed's dial then took the slot of a chain of referrals, which needed 24 dials in place of 9.
