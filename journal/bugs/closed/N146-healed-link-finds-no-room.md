# N146: a link across a healed partition was closed for lack of room

- **State:** fixed. The first fix of [N143](N143-outage-ends-the-search-across-a-cut.md) caused it.
- **Found by:** testing of the fixes for mending, crowds and links.
- **How it showed:** A site lost its own links, linked to the other site, and was cut off from that while its own links came back. At the heal each node linked across, closed that link, and never dialled again. The set-up of N143 also failed so in 2 runs of 12.
- **Cause:** Its own peers were now remembered with their seniority, where they used to be forgotten and drawn anew.
- **Fix:** A lost peer beyond the number of slots counts as new while a later one claims its slot. That set-up then healed in 12 runs of 12.
- **Not built:** To let any peer that returns beat a link that was made again meanwhile. An attacker who stands in could then leave and come back at the expense of the honest peer.
- **Test:** The case `healed_link_is_closed_for_lack_of_room`.
- **Cost:** None.
