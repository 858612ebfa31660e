# The static release, and its allocator

**Status:** current.

- **The problem.** A release should be one file that runs on any Linux, and in an empty container. The usual way is to link with musl, whose allocator is slow.
- **The choice.** `deploy/build-static` links with musl and mimalloc.
- **The number.** With musl's own allocator a node took 17 to 23% more CPU than the ordinary build. With mimalloc it takes 2 to 4% more, and 9 MB more memory.

## What was measured

Four release builds of one commit. The machine was busy, so in each round all four networks ran at the same time on the same cores, and only figures of one round
can be compared. The harness calls such runs overloaded, and the absolute figures are not to be quoted.

    tidewire-lab testnet scenarios/peak.toml --nodes 8 --outbound 3 --warm-up 4s --duration 20s --seed ROUND --data-dir /dev/shm --binary BUILD

| Build | CPU per transaction in four rounds, µs | Against the first | Peak memory, MB | In three heals of 25 s |
|---|---|---|---|---|
| Ordinary: glibc, dynamic | 13.9, 13.4, 9.5, 9.6 | | 39 to 40 | 53 to 61 MB |
| musl | 16.6, 16.5, 11.2, 11.3 | +17 to 23% | 40 to 42 | 60 to 61 MB |
| **musl and mimalloc**, without huge pages | 14.2, 13.9, 9.9, 9.7 | +2 to 4% | 48 to 51 | 86 to 93 MB |
| glibc, static (`-C target-feature=+crt-static`) | 13.8, 13.2, 9.6, 9.6 | -2 to 0% | 38 to 39 | 54 to 55 MB |

The builds differ only in flags and in the one `#[global_allocator]`, so the losers have no commit.

## Why not the fastest

Static glibc is the best on both counts, which I had not expected to have to argue with. But to look up a seed's name it loads whatever modules the host's
`nsswitch.conf` lists, and those belong to the host's glibc. So it is static only on machines like the one that built it. It is also under the LGPL, which a network
that links in a rule of its own would have to honour. Neither is worth 3% of a tenth of a core.

The ordinary build keeps glibc's allocator, since [mimalloc bought it nothing](allocator.md) for the memory. The bounds on memory under attack were measured with that build,
and not with this one.

## The image

It starts from `scratch`, so there is no base image to patch or to trust: it was 6 MB, and 3 MB compressed. With no shell in it, Kubernetes's wait before the stop is
the `sleep` action of version 1.30, and Compose's health check is `tidewire status`.

The manifest's pods only dial. Pods that seed each other behind a Service would never start, since none is ready without a peer, and none is listed until it is ready.
And as listeners they would tell the whole network of addresses that only the cluster can reach.
