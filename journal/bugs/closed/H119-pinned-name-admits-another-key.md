# H119: a seed's name that was pinned with a key admitted another

- **State.** Fixed. It was what the fix of [H110](H110-keyed-seed-admits-another.md) left.
- **Found by.** Testing of the operator's tools.
- **How it showed.** With a name of two addresses, the node linked to another key there, and sent it a payment.
- **Cause.** The name's addresses were withdrawn only if a seed gave it the key. Two places listed the addresses that have keys, and one forgot pins.
- **Fix.** One list serves both.
- **Test.** `nor_does_one_that_is_pinned_with_a_key`, and the case `name_that_is_pinned_with_a_key_admits_another`.
- **Cost.** None.
