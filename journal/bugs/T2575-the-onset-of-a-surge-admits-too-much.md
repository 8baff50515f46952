# T2575. The onset of a surge admits over a second of work

**Found by** `SlowStoreTest`, when other changes shifted its random choices. It was known to pass only by its seed.

**How it showed.** On slow disks, some posts of a surge took over its 1.5 s, with four seeds of five. That was so with and without [S2404](S2404-a-slower-third-disk-is-given-up.md)'s longer wait.

**Cause.** The owner's window was 16 times its narrowest when commits waited for 0.2 s. A wait shows only what was admitted earlier, so the queue had overshot before the window closed.

**Fix.** The window doubles for each 150 ms below late, and not for each 100. Six seeds each, in the simulator:

| | Slowest post, ms | Accepted in 4 s |
| --- | --- | --- |
| Before (five seeds) | 1,411 to 1,720 | 9,969 to 10,492 |
| Doubling in 150 ms | 1,068 to 1,438 | 8,952 to 9,901 |
| Doubling in 200 ms | 663 to 1,068 | 8,779 to 9,604 |
| Late after 500 ms | 1,038 to 1,388 | 8,875 to 10,465 |
| 300 ms in flight | 1,222 to 1,814 | 9,246 to 10,954 |

200 ms is better here, but leaves a cold node a quarter of its former window. It deserves a run on real nodes.

**Test.** That test, unchanged.

**Cost.** About a tenth fewer posts are accepted in the first seconds of such a surge.
