# The machine is a witness of the time, and a dispute gets 503

**Status:** current. It amends [clock-rules](clock-rules.md).

**The problem.** [W106](../bugs/closed/W106-expiry-waits-for-wrong-peers.md), [W265](../bugs/open/W265-lone-reboot-serves-the-expired.md) and [W337](../bugs/closed/W337-accepts-by-a-refuted-clock.md) each had two histories that gave the node the same inputs.
That held only for the inputs that it read. The kernel also knows whether a time service keeps the clock, and how long the machine has slept ([W490](../bugs/closed/W490-slept-machine-serves-the-expired.md)).

| Change | What it closes by itself | What it costs |
|---|---|---|
| No quorum of peers makes the node serve what has expired by its own clock | W106. It deletes a rule, `upheld` | A node whose clock is far ahead gives 503 for the living payments that it calls expired. Its peers serve them |
| A refuted clock accepts only if it is synchronised | W337 | Without a time service, one slow seed of two makes a right node `busy` |
| A synchronised setting is saved as such, and a reboot does not carry it over | W265, with a time service | Such a lone node that boots with its clock ahead gives 503 until that is put right |
| A sleep moves each setting on | W490 | Two clock readings a tick |

*Synchronised* means that `adjtimex` gives a `maxerror` under 16 s and within `max-clock-error`, for the same clock that the process reads.

## Options

A trial built the first three, and showed that they close those cases. These are the differences from it.

| Question | The trial | Now | Why |
|---|---|---|---|
| How does a lone node remember the service? | As having been told the time by a peer | With the setting | That mark never ends. A later boot with a slow clock and no service would have lost its protection, and a node that was then given a seed would have accepted before hearing it |
| How long does a reading hold? | Until the next tick | The same, and only for the setting at which it was taken | A step between two ticks was vouched for |
| Does the bound matter? | No | It must be within `max-clock-error` | A network may allow less than 16 s |

- **To let the service confirm a step** would also end the serving of expired payments after a pause of a virtual machine. It was not built. After such a pause the kernel still says "synchronised" until the service next polls,
  and what a lone node accepts meanwhile would be hidden from its payee as soon as the clock is stepped.
- **To run the protocol on the boot clock** is one line, and makes a sleep a pause. But the kernel takes a sleep's length from the hardware clock, which another system can set while a machine hibernates. The node would then delete living payments at once.
- **To serve by the peers' time where the node is not synchronised** keeps the 200s of L45's case, and leaves W106 open at just those nodes.
- **A wrong guess:** that a lone node which boots with its clock ahead would refuse, as one with peers does. It has nobody to catch up with, so it gave 404 for a living payment. The new case caught that, and it now refuses until the service has spoken.
- **To require a time service** would stop the README's node on any machine without one.

## Sandboxes

`ProtectClock=yes` forbids `adjtimex` even for reading, so the unit loses it and allows the call. With no capability, the node still cannot set the clock. `systemd-analyze security` does not know that, and now gives 1.4.
Where a filter refuses the call with an error, the node has no witness. Every case of `audit/cases` runs under such a filter, so that no verdict depends on the machine's own service, and a preloaded library stands for one.
No real time service was tested, since the test machine has none, and the unit was checked only by `systemd-analyze`.
