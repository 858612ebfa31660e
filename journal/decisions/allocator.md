# Keeping the system's allocator

**Status:** current, but for [the API's helper threads](gateway-threads.md). [All of the heap, and the code](cache-misses.md), are now in huge pages.

- **The problem.** The allocator and the rest of libc were 9 to 14% of the relay thread's profile, and I expected another allocator to be an easy gain.
- **The choice.** The ordinary build keeps glibc's, with one heap, which starts in huge pages. Only [the static build](static-release.md) uses mimalloc, since musl's is slow.
- **The number.** mimalloc once saved 12% of one thread, for 73 MB of memory against 31. On later code it saved nothing.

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

**The node asks for huge pages itself** (`60cfd2c`). glibc's switch can only be set from outside the process. So at its start the node allocates 28 MB, marks them with `madvise` and frees them, and the heap
grows into that. The price is 1.5 MB, and that up to 32 MB of free heap are not given back, against 4. [The gain](cold-caches.md#another-tenth) was timed together with other changes; the switch alone gave 3% on a busy Intel machine, and up to 18% on a quiet AMD one.

Under siege (`siege.toml` for 20 s after 30, one run each) the victim took 98 MB with those changes and 91 without, both over the limit of 76. That build also had a buffer for each link that waited for the disk, which was then taken out.
Two smaller sieges on a busy machine went the other way: 89 and 83 MB with them, against 148 and 130.
