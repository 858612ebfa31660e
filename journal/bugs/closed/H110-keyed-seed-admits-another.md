# H110: a seed that was given a key by a reload admitted another

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** With a seed's name of two addresses, the node linked to another key there, and sent it a payment.
- **Cause.** The addresses that the name had stood for stayed in the book, and the key was required only of the name.
- **Fix.** They are withdrawn when the name gains a key, and links to other keys there are closed.
- **Test.** `a_seeds_name_that_is_given_a_key_stands_for_no_other_any_more`, and the case `seed_that_is_given_a_key_admits_another`.
- **Cost.** None.
