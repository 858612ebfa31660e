# W512: an empty seeds file made a ready network of one

- **State.** Fixed.
- **Found by.** Testing of deployments.
- **How it showed.** After a failed download of the file, the node was ready, accepted payments that reached nobody, and denied everybody else's.
- **Cause.** No seed was taken for the wish to have none.
- **Fix.** A `seeds-file` with no seed stops a start or a reload, even beside other seeds. So does `seed = []`, unless `seeds-file` or `peer` names a listener: the shipped file has that line. Compose passes on a missing variable as an empty one, which is refused too.
- **Test.** The case `empty_seeds_file_makes_a_ready_network_of_one`, with 23 forms.
- **Cost.** The first node of a network must leave those settings out. `peer = []` is still taken, since that is how a reload removes the last pin.
