# T184: the few holders of a backlog turn their clients away for long

- **State.** Fixed for a load that is light beside the backlog's pulls, and has run for a minute.
- **How it showed.** `tidewire-lab sim scenarios/few-holders.toml --outbound 32`, on seeds 2 and 4:

  | | `busy` answers | Never accepted | Heal |
  |---|---|---|---|
  | `85141c79` | 2,505 and 0 | None | 18.4 and 18.1 s |
  | `b69eb904` | 27,951 and 22,818 | 3.0 and 1.7% | 23.0 and 22.6 s |

- **Tried.** [Short answers](../closed/T183-requests-wait-behind-history.md) made seed 1 fail too, with 1.05%, and `sole-holder-restarted.toml` with 3.2%. They now apply only while at most six peers share the line. Undoing the uplink's last two changes did nothing for seed 1.
- **Cause.** The ration of [one queue](../../decisions/one-queue.md) measures the line by receipts, and pulls get none. On seed 2 it took a line of 1 MB/s for 60 to 120 kB/s while peers pulled 600.
  Clients got a twentieth of that, 4 kB/s where they offered 71. That lasted for 8 s after the queue had emptied, until the average of the pulls had decayed.
- **Fix.** Clients keep their usual rate if that is under a quarter of the most that peers have pulled in this spell.
- **Measured.** Seeds 1, 2 and 4 accept everything, and heal in 20.9, 26.0 and 20.1 s. New payments take 7.1, 9.2 and 7.0 s at p99.
- **Cost.** Seed 2 heals 3 s later.
- **Failed attempt.** `bd7a6e2e` counted the pulls as part of the line. That cured the same seeds, but two stories of loads beyond the line failed, in one of which a peer fell 55 s behind. That is seed 284, which is marginal, and no other seeds were compared.
- **Test.** `and_their_clients_do_not_have_to_give_up_meanwhile`.

## At `1cf242ba`

Seeds 11 to 13, which took no part in the choice, accept everything and heal in 18.6 to 23.9 s. Seed 2 leaves 0.14% unaccepted, where 1% is allowed, and heals in 22.5 s.
