# Running on many machines

The figures are in [journal/runs-on-many-machines.md](runs-on-many-machines.md). Every run was made once.

## Leases ride on data

**Problem.** Each pair of nodes exchanges a renewal, its answer and a feed's sign of life four times a second: 1,430 packets a second at
120 nodes, in bursts of 119. We knew that from reading the code, before any run.

| Option | |
| --- | --- |
| Spread the renewals over the ticks | No bursts, but as many packets. Not built |
| Renew less often | Spends the slack that lets a lease outlast a stall. Not built |
| **Let them wait for the next packet** | Chosen. At most 100 ms, and only on a stream that sent something in the last tick |

The first test failed: an acknowledgement from the peer flushed whatever waited. Now it does so only if the window may have been full.
Packets grew from 7,400 at 30 nodes to 8,500 at 120, where fan-out alone adds 500 and unshared leases would have added 1,100.
We did not run the old code on the same machines, so that is an inference. The price is up to 200 ms of a lease's 2.5 s.

## The heal: a wrong guess, then a log

At 30 nodes, subscribers in the zone that had been cut off got the others' writes 7 s after the heal. The store's thread was a quarter
busy, so we blamed the limit of 3 pulls at a time, and raised it to 16 for shards in service. We also made one pass over the mirrors serve many
returning peers: it cost 12 ms for each.

At 120 nodes it took 16 s, and a log of each pull showed **one** under way, not 16. A writer keeps its own copy when a home is away,
so after a cut all 119 nodes offer all of a home's 13 shards. A shard is pulled from one node at a time, so each pull took all 13, sent 80 KB
of outlines, and often brought a handful of rows. The two homes that had everything waited their turn. The limit had not been the bottleneck.

Asking a shard's seats first gave 12 pulls at once and 5.7 s, though in a run without the earlier death. `LargeHealTest`
fails without it. Even so, a pull spends 100-250 ms in each
of three queues while sessions return; [letting repair pass those queues](healing-under-load.md) came next.

## Two more runs on 120 machines

With the new store, `full-scale` kept P2 and P4, the latter by 70 ms, and still failed its audit: the zone's sessions took up to 17 s
to return, at a steady 12% a second, on 1.7 of their 4 cores. On one machine they had taken 6 s. A steady rate with idle cores is a
window over a latency: 1,024 at a time, where a write took hundreds of milliseconds. With a window that adapts it was 10.5 s.

The probes' times, set by set, showed how the 2.9 s came about: evenly spread from 0.5 s on, and alike on all subscribers of a set. So it
was the homes, not the feeds. After the dialling was mended they were done by 1.7 s. But one node, not in the zone, got no
news of shared state at all from 0.9 to 3.1 s, and acknowledged no write, while most of its posts went on. A frozen virtual core
would look like that, and so would a lock of ours. We had not kept that node's log.

## 2.5 million processes on a node

1. **ZGC began too late.** Its first large young collection started with most of 24 GB used, had two threads, and took 11-14 s. Allocation stalled for
   up to 3.5 s, on all nodes together since all did the same work, and their streams ended. A soft limit of half the heap and four threads mended that.
2. **The chat's supervisor was full** at its default of a million sessions.
3. **Shared state never recovered from a backlog.** 1.7 million sessions announced their presence at once. The state's thread fell behind,
   took its feeds for silent, and kept moving 700,000 mirrors, while refused writes were retried. Three minutes later it was no better.
   Silence is now judged after the messages that wait, and the benchmark opens sessions in waves.
4. It passed. We made both changes at once and the first has no test, so the waves may only hide the weakness.

## The machines

Of 126 machines, four could not be set up, and two more stayed cut off after a heal. That cost the time for a second full run. A fault also
takes 0.3 to 2.5 s to reach all machines, more than the audit allows for, so we timed each with UDP heartbeats. In the later runs each
machine did its own part with `nft`, within 50 ms of the file's times.
