# Thirty machines for the release

The method and the limits are those of [the first seven runs](where-the-time-goes.md#method).

## The questions, written before any machine was borrowed

1. Does a power cut of all thirty lose anything from the volumes, and what do the rooms wait for after it? They took 85 s with most cores idle, and one machine can drop no unsynced writes and has no 29 peers.
2. As the changes land: does the audit of `thirty.json` pass, where does a post's time go, and do 19 survivors carry the load? Which of the audit's findings are the product's, and which the audit's own?

## Run 11: the power is cut

At `280d7acd`, on 30 of 34 machines: the four with the most stolen time in training were left out. `machines/thirty-power-cut.json` lost its power at second 32, which dropped all unsynced writes. The marks in `/dev/shm` were deleted, as a real cut would have done.

**Nothing was lost.** All 24.6 million accepted posts and 14.7 million confirmed memberships were read back. **The rooms ran 88 s after the restart, where the target is 60.** One machine was profiled:

| Seconds | What it did | Idle cores |
| --- | --- | --- |
| 0 to 14 | Replayed shared state on one thread, and met the others | 6 |
| 8 to 48 | Compared all its shards with the other seats, on 1.1 to 2 cores of the store's helpers | 2 to 5 |
| 48 to 60 | Nothing, and it was still not ready | 7 |
| 60 to 68 | The benchmark built its world, and waited for the others | 6 |
| 68 to 86 | Started its 66,667 rooms | 3 |

**In calm, six slow machines set everybody's times.** Before the cut, a post's 1st, 50th, 90th and 99th percentiles were 23, 62, 183 and 485 ms on the best machine, and about the same on most. An echo took 4 ms, and 28 at p99. On six machines the log's thread waited 8 to 28 ms, against 0.1 to 4 on nearly all others, so half of all commits had a slow seat among their three. Every node spent its whole budget of hedges all the time.
