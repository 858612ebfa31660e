# Counting copies

**Status:** current.

**Problem.** `copies` counted addresses, so two balancers that led to one node made two copies ([W1400](../bugs/closed/W1400-copies-count-one-node-twice.md)).
A client must tell one node from two, though a node may restart between two OKs, may have been cloned from another's folder, or may be of 0.3.0.

**Choice.** Each answer to a submission has `Tidewire-Node`, with 64 bits of the node's key and its uptime. An OK so shows a span in which that key was in use:
from the start, by the uptime, until the request left. A payment's copies are the most spans that share a moment. A folder is locked, so those are so many folders.

| What names a node | A restart between two OKs | Clones | A restart on an empty disk |
|---|---|---|---|
| Its key, as was first proposed | **Two,** since the key is drawn at each start | Two | **Two** |
| The pool's tag | One | **One,** so a fleet from one image could never pay | **Two,** and the first copy is gone |
| The tag, with the machine's ID and the inode | One | One, if the image has those too | **Two** |
| **The key and the uptime** | One | Two | One |

These were judged by reading, and the last row's first two cells are tested. Nothing is stored, and nothing is revealed that the status does not tell any client.

- **A node that starts after the other's OK** looks like that one restarted. The next round asks the first again, which settles it. If the first has died meanwhile, the payment stays unconfirmed, though two disks have it.
- **Without the uptime,** answers from A, B and A again would prove as much, with no clock. That takes a third request in each run of `submit`, and a rest before it.
- **Clocks.** The uptime is taken as 1% less, and the time since a request as the longer of what the steady and the system's clock say. So a client that sleeps only asks again.
- **A header,** and not a member of each OK, costs a batch or a stream nothing for each payment.
- **The key,** and not a number of its own, since the status of 0.3.0 has the key and the uptime too. For an answer without the header, a client asks for that, and the same rule holds. A proxy that drops the header on one path thus makes no second node.
  The status may be another node's, if a balancer takes turns. To refuse such nodes would have ended `copies` for every network that has yet to upgrade.
- **Two nodes with one `key-file`** count as one, as they do for their peers.
