# How a listener learns that nobody can dial it

**Status:** current.

- **The problem.** A listener behind a closed port relays like any other node, so nothing told its operator that it gave the network no slots.
- **The choice.** A listener with no inbound link asks its peers to dial it back, as libp2p's AutoNAT does.
- **The number.** Waiting for an inbound link is no test: of 20 reachable listeners that joined a network of 200, half had waited from 90 s to 11 minutes for their first inbound link. Now all know within 7 s, and one that advertises a closed port says so after 20 s.

## The options

The figures are from the protocol's own code in virtual time, in one run each: 200 nodes, a third of them listeners, with 8 outbound links.
After five minutes 20 more listeners joined together. The runs differ only in whether the feature is offered.

| | Knew within 1 s | The other ten |
|---|---|---|
| Wait to be dialled | 10 | 90, 203, 211, 298, 310, 446, 474, 610, 666 and 682 s |
| Ask to be dialled back | 10 | 7 s each |

- **Wait, and warn after some time.** The runbook used to say "after some minutes", which was wrong even at this size. Once every slot is
  full, a newcomer is found only by feelers, and one in 16 of those goes to an address that a peer has introduced. We expect a
  larger network to take longer still, but have not measured it. Any timer would be either false or useless.
- **Dial oneself.** It needs no message, but tests another path. It passes a host's firewall by loopback, and fails behind a NAT that does
  not hairpin. A node that advertises `0.0.0.0` does not even know what to dial. Not built.
- **Ask a peer.** Chosen. It is one message, behind a feature bit, so that peers that will not dial are no evidence.

## What a peer can do with it

The peer sends no answer. The proof is the handshake that comes in, so there is no verdict to falsify. Three peers in a row that do not dial
can cause a false warning, and that is all: the node stays ready and goes on advertising.

The other way round, a request makes a node dial where a stranger says. AutoNAT's first version dials only the IP address that the request
came from, which would condemn every listener behind a load balancer. We allow any public address, but one dial a minute for each link and four
at once. A new link costs the stranger a whole handshake, which is more than the dial sends.

## A wrong guess

At first a request could give a name, since listeners advertise names. But a name can lead into the private network that the rule on
addresses was meant to protect. And a node has two threads for look-ups, which any inbound peer could have tied up with a slow name
server, so that a peer pinned by name was never dialled again. We found this by reading, and did not stage it. Now the listener looks up its own
name, and asks for an IP address.
