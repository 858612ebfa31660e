# T1020: a listener whose uplink stays thin falls behind without bound

- **Kind:** Late payments
- **Summary:** A listener with over 100 links whose uplink stays at 1 Mbit/s can fall ever further behind a load of 7,000 tx/s. Simulated, delivery took 128 s at p99, and 2.4 s with 0.2.1.
- **State.** Open. It is [T259](../closed/T259-uplink-that-stays-thin.md) again, by other causes. Nothing is lost.
- **How it shows.** `tidewire-lab sim scenarios/thin-uplink-long.toml --seed 1` gave 2.40 s with 0.2.1, 2.31 s with `7fa8e656`, and 128 s with `483dbc6d`. The node's backlog grows from the 14th second on.
- **Cause.** Its own requests wait behind what it sends, so it gains about 1,500 payments a second. A count of its bytes by kind of message showed two things that are too much for its 125 kB/s.
  1. **Landmarks,** 30 to 270 kB/s. It differs widely from all 118 peers, and each keeps asking for a sample. Probes are refused on a thin uplink, and these are not.
  2. **Inventories,** 50 to 230 kB/s, once it has been behind for 10 s. Those came with gaps.
- **Test.** The case `uplink_that_stays_thin_delivers_late` is expected to fail. It takes 12 core-minutes, so CI does not run it, and nothing had shown this.

## What was tried

These are single runs with the thin spell cut to 25 s (`--duration 25s --set 'fault.0.lasting="25s"' --set 'drain="1s"'`). The figures are the worst backlog, and p99 for what the other nodes accepted.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `7fa8e656` | | 23,000; 6.3 s | 10,000; 2.3 s |
| `0904830f` | | 48,000; never | 19,000; 5.0 s |
| No landmarks to a peer whose lists would be refused | 95,000; never | The same | The same |
| **No landmarks while the uplink has its window** | 17,000; 2.7 s | 49,000; 10.9 s | |

The first rule hardly ever applied. The second is these lines at the head of `give_landmarks`:

    if self.flood.first_hop().uplink.has_window(now) {
        return self.context.send(link, Replay::NoLandmarks.into());
    }

It came too late for a run of all tests, and does not cure seed 2, which was not traced. With it, pulls and checks still take up to 130 kB/s on seed 1. Begin there.
