# Letting an operator choose peers

**Status:** current.

- **The problem.** An operator could give a node seeds, and nothing else. There was no way to keep a link to one's own second node, to be sure who answered there, or to throw a peer out without a firewall rule.
- **The choice.** Pins, drops and bans, after Bitcoin Core's `addnode`, `disconnectnode` and `setban`, with CometBFT's `KEY@HOST:PORT`. A key lasts only on a node that names a `key-file`. SIGHUP, which used to kill the process, reloads them.
- **The evidence.** No measurement settled these. Each follows from a failure that we had seen or could name.

## Keys

Pinning needs a key that lasts, and we had [just removed that](data-folder.md#the-key): two nodes cloned from one image shared a key, and made 57
links in 20 s by evicting each other. reth and CometBFT keep the key in the data folder by default, which would bring that back for all
60,000 nodes to serve the few that are pinned. So the file is a setting. The price is that banning a stranger's key holds only until he restarts,
but he could always have made another.

## One policy, and not a command for each change

The node keeps the lists and hands the protocol all of them at each change. One function says why a link is not allowed, and is asked of every new
link and, after a change, of every old one. So a ban, an unpin, an expiry and a reload are the same event, and a dial that is under way when its
pin is taken back needs no case of its own.

A pin does not own a link. The dialer may have found the same peer, perhaps under another address, and a second link would be closed as
a duplicate and dialled again for ever. So a pin is dialled only while no outbound link has its address or its key. A pin of the node itself costs one
dial, so all of an operator's nodes can share one list. Pins take no slot, which leaves the odds of an eclipse as they were measured.

A ban beats a pin. Bitcoin Core lets a manual connection through, but an operator who bans a peer and finds it still linked has been misled.

## A name with many addresses

They could all have become seeds. But seeds are never forgotten and may share a netgroup, so whoever answered for the name could have filled every slot
from one subnet. They enter the address book as if one listener had named them, under its quota and the rule of one link for each netgroup. They are
learnt whenever the name is dialled, so there is no timer. A name with six addresses, with discovery off, gave six links within 3 s.

## Who may do it

At first the API's token was enough, but every wallet has that, and any of them could have eclipsed the node. So there is a second one. Where it is set,
even loopback needs it: behind a proxy everybody is on loopback. Otherwise it takes loopback and no sign of a proxy. No web page may, whatever its
origin. The paths share the prefix `/v1/admin/`, so that a proxy can refuse them too.

A reload is all or nothing, since half of a new file is a configuration that nobody wrote. It compares the rest with the settings of the
start and not of the last reload, so that the warning about what waits for a restart comes each time.
