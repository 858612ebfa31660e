# N2045: a gateway that rests cuts the network in two

- **State:** fixed.
- **Found by:** a test of the cures for slow nodes and common starts.
- **How it showed:** Its only dialler from the other site left it, and was turned away. Nothing crossed in 50 s, and both sites were whole and gave 404.
- **Cause:** A dialler with three other prompt peers took the network for connected without it.
- **Fix:** A dialler stays with its seeds if it has a slot for each.
- **Test:** The case `resting_gateway_cuts_the_network_in_two`, and `a_dialler_that_has_a_slot_for_each_of_its_seeds_stays`.
- **Cost:** In a network that is wired by hand, a slow listener stops its diallers' answers, as before.
- **What is left, by reading:** A sole gateway that its diallers have discovered, or drawn from more seeds than slots, is still left for up to 10 minutes.
