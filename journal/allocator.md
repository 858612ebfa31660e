# Keeping the system's allocator

**The problem.** The allocator and the rest of libc were 9 to 14% of the relay thread's profile, and I expected another allocator to be an easy gain.
**The choice.** The ordinary build keeps glibc's, with one heap. Only [the static build](static-release.md) uses mimalloc, since musl's is slow.
**The number.** mimalloc once saved 12% of one thread, for 73 MB of memory against 31. On later code it saved nothing.

The figures are of the first design ([the second's](cold-caches.md#what-was-tried-and-left-out) are alike), in [pairs](measuring-cpu.md) unless a row says otherwise. Each was a flag or a few lines, and none was committed.

| Tried | Pair | CPU | Memory |
|---|---|---|---|
| mimalloc | A | 12% less in `relay`, 2% in `api` | 73 MB against 31. In heals (not paired) 140 MB, or 95 without huge pages |
| mimalloc without huge pages, later | C or D | 9.66 and 9.99 µs, against 9.71 and 9.93 | 46 MB against 39 |
| jemalloc, with one arena and huge pages or without | B | 14.4 and 14.2 µs, against 13.8 and 13.6 | 8 to 16 MB more |
| glibc without its fast bins, or with a larger cache for each thread | | 3% more, in one run each | |
| glibc with huge pages and one arena | A | 7% less in `relay`, none in `api` | |
| glibc with huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | D | 9.70 and 9.11 µs, against 10.10 and 10.07. Little at the peak | Up to 4 MB more |
| glibc with higher thresholds for `mmap` and trimming | D | 10.14 and 9.61 µs, against the same | |

The relay allocates about once for two transactions, in some thirty places, none of which has more than a tenth of that time. So there is no one allocation left to remove.

**Huge pages do help in a heal, and are still not in the systemd unit.** They can only be set from outside the process, and have not been cleared under attack. The one run of `siege.toml` with them overloaded its 8 cores and
broke six promises, memory among them (86 MB), and cannot say whether they had a part in that.
