# How links are encrypted

**Status:** current.

- **The problem.** Links must be encrypted between strangers, with no certificates, and every byte of framing counts as overhead.
- **The choice.** Noise XX over TCP, with all that is ready in one frame.
- **The number.** It costs 0.62 B for each transaction, and 2% of the CPU.

## The options

Only the first was built. The others were reasoned about.

- **Noise XX over TCP**, with `snow` and `ring`. A frame costs 18 B and a handshake 198 B. The identity is a bare key.
- **TLS 1.3**, with `rustls`. A record costs 22 B and carries at most 16 kB, and bare keys need custom verifiers.
- **QUIC.** Its streams would keep catch-up out of the way of live traffic. But it pays a header and a tag on every packet,
  which is about three transactions, and its acknowledgements run in our process, on our CPU.

We took Noise. What QUIC's streams would have given comes instead from `TCP_NOTSENT_LOWAT`, and from telling the
protocol of a batch only once the socket has taken it. XX rather than a pattern with fewer messages, because a
seed's key is not known beforehand; its three messages also let both ends time a round trip for nothing.

## What it costs

Everything that is queued for a link in one turn of the loop shares a frame. With 100 nodes on loopback, 32 outbound
links each and 7,000 tx/s, `tidewire_peer_received_bytes_total{kind="transport"}` came to 0.62 B per transaction, of 11.5 B
in all. Sealing and opening were 2% of the samples in `perf record`, and SHA-256 was 5%.

## The cipher

I expected AES-GCM to be clearly cheaper than ChaCha20-Poly1305. In the 60-node runs of [node-threads](node-threads.md),
with only the pattern's name changed, a node cost 7.17 and 7.65 µs per transaction with AES-GCM, and 7.57 and 7.14 with
ChaCha: no difference that those runs could show. AES-GCM stays, since servers have instructions for it. Should nodes come
to run on processors without them, ChaCha would be the better choice, and costs the others next to nothing.

## What it does not do

Unless the operator [pins a key](pins-and-bans.md), nothing ties it to an address, so whoever controls the path can answer in a listener's place. To the protocol that
is one more hostile peer.
