# The last figures

**The question** was whether the main job got better or worse since `9cbbb447`, and where each target stands.
**A death is recovered from sooner, a post cost more CPU in every pair of runs, and two of three runs failed an audit.**

## Every run

Both commits ran in turn on one 32-core EPYC, with the [two commands of the manual](../docs/performance.md#one-machine). The wait is how long all the machine's cores together waited for the host. The fix of S500 came after `0d5451cd`.

| Commit | Wait, s | Recovery, s | Worst second, ms | Missed | µs a post | p99, ms | Sign-in p99, ms | Bytes a process | Unexplained failed posts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9cbbb447` | 493 | 6.97 | 819 | 63 | 47.6 | 7.3 | 20.0 | 1,472 | 0 |
| `0d5451cd` | 269 | 5.57 | 545 | 13 | 58.8 | 13.4 | 16.6 | 1,508 | **75,385** |
| `9cbbb447` | 138 | 7.91 | 864 | 21 | 38.7 | 7.2 | 10.0 | 1,483 | **2,089** |
| `0d5451cd` | 26 | 6.97 | 259 | 0 | 46.3 | 6.1 | 10.0 | 1,485 | **843** |
| `9cbbb447` | 14 | 6.96 | 721 | 5 | 25.0 | 4.1 | 5.4 | 1,466 | 0 |
| `0d5451cd` | 62 | 4.82 | 90 | 0 | 28.7 | 4.3 | 9.2 | 1,488 | 0 |

The last wait also covers `bin/verify deadlines`, which followed that run and passed its 25 tests.

- **The failed audits were not traced.** Failed posts were their only violation. The script joins the violations of both workloads, and the reports were not kept. Our guess is the start of `steady`, since [posts have failed in cold starts before](refusing-at-the-door.md).
- **A post cost 24%, 20% and 15% more** than in the run just before it. That is within the old commit's own range, which spans nearly a factor of two. But the machine got faster from pair to pair, which favours the later run, so the loss is probably real. Its cause was not sought.
- Time ran out for all other workloads.

## Every target

Most targets need three runs, so a single good run is "not shown". *Between* means a build between `9cbbb447` and `0d5451cd`, often with probes. *Earlier* means a build up to `9cbbb447`; see [past runs](past-benchmark-runs.md) and [below](#figures-of-earlier-builds).

| Target | Newest figure | Build | Runs | Result |
| --- | --- | --- | --- | --- |
| **Durable posts and saved state** | | | | |
| W5, W31, W10, S22 and S25 are mended | None is among the known issues | `0d5451cd` | | Met |
| Planted bugs are caught; 10,000 seeds of the log are clean | [One is no longer caught; 4,000 seeds](an-earlier-last-check.md) | `3c65ac10` | 1 | **Missed** |
| Durable `node-death` and `two-deaths`: nothing missed, no gap | 0 and 0 | Earlier | 1 each | Not shown |
| The same for `partition` | [Fails P4, with one gap](repair-beside-a-recovery.md) | Between | 1 | **Missed** |
| The same for `rolling-restart` | Not run again | | | Not shown |
| 100,000 durable posts a second at a p99 of 25 ms | [4,424 ms; 54 to 163 in four variants](young-pauses-and-tails.md) | Between | 1 each | **Missed** |
| No post lost with one link cut | None lost | Earlier | Not counted | Met then |
| 30,000 saves a second | 35,500 | Earlier | 1 | Met then |
| **Overload** | | | | |
| Three times capacity: 90% carried, p99 of 100 ms, calm after 2 s | [1.18 million; 79 ms; 1 s](refusing-at-the-door.md), with a tighter target than the product's | Between | 1 | Not shown |
| Through sockets: 1 s, calm after 2 s | 3.3 s; 5 s | Between | 1 | **Missed** |
| Clients ignore `retry_after_ms`: 70% | 59% | Between | 1 | **Missed** |
| A cold start is within capacity after 10 s | No refusal, but a p99 of 15 ms | Between | 1 | **Missed** |
| `surge` and `faults-in-a-surge` pass | Both passed | Between | 1 each | Not shown |
| `bot-feed` and `every-fault-in-a-surge` pass | Not run to the end | | | Not shown |
| `bin/verify faults --nodes 5` on 8 cores | [Passed](an-earlier-last-check.md) | `3c65ac10` | 3 | Met |
| **Speed** | | | | |
| `steady`: twice Pekko's capacity, for 5 minutes | A p99 of 15 ms at 1.2 million; Pekko holds 1.0 for 12 s | Between | 1 each | **Missed** |
| `scattered`: the same | 2.8 million against 1.2 to 2.0, for 10 s | Earlier | 1 | Not shown |
| The default rate: Pekko's p99, and half its CPU | 1.4 to 2.3 ms against 0.7 to 0.8; 0.6 | Earlier | Not counted | **Missed** |
| Twice the capacity of `54a85b3e` in `large-posts` and `no-locality` | `large-posts` fails its audit at 400,000; `no-locality` missed it earlier | Between | 1 | **Missed** |
| The same in the three other shapes | Not run again | | | Not shown |
| 800 bytes a process at the default rate | 1,160, at a rate of 10,000 | Earlier | 1 | **Missed** |
| Sign-in and replay: a p99 of 2 ms | Sign-in 9.2 to 16.6 ms at 500,000; replay was not read | `0d5451cd` | 3 | **Missed** |
| Sockets: no more CPU than NATS | 50, 46, 46 µs against 49, 45, 45 | `1a2eac52` | 3 | **Missed** |
| Sockets: 1.5 times its capacity | No capacity was found | `1a2eac52` | 3 | Not shown |
| 10,000 connects a second | [2,318 and 2,379 cold; 7,500 warm](cheaper-joins-and-sign-ins.md) | Between | 2 | **Missed** |
| A remote round trip within 1.7 times Erlang's | 1.1 times | Earlier | 3 | Met then |
| **Recovery** | | | | |
| `node-death`: 4.5 s; 100 ms | 7.0 s; 545 ms at worst | `0d5451cd` | 3 | **Missed** |
| `two-deaths`: 7.5 s | 8.8 s, durable | Earlier | 1 | **Missed** |
| `zone-loss`: 8 s | [13.6 s; with trial changes 12.9 and 14.5, which failed](what-is-left-for-a-recovery.md) | Between | 1 each | **Missed** |
| `partition`: 4 s from the heal | [8.2 s; durable 10.0, which failed](repair-beside-a-recovery.md), on a starved host | Between | 1 each | **Missed** |
| `dense-death`: 10 s | 17.3 s, and failed; 9.9 and passed with changes that were not all kept | Between | 1 each | Not shown |
| `tight`: 10 s; `bad-evening`: 12 s | 22 to 29 s; 19.6 s | `54a85b3e` | Not counted | Not shown |
| Entities alone: 3.8 s | 4.1 s | Earlier | 1 | **Missed** |
| `sick-machine`: back after 15 s | [15, 16 and 16 s, and failed](sick-machines.md) | Between | 1 | **Missed** |
| `thirty`: 25 ms, 5 s, 30 s, nothing missed | [It collapsed before any fault](thirty-machines.md) | `0d5451cd` | 1 | **Missed** |
| A power cut of all 30 loses nothing | 45.1 million posts read back | `aa6e6e82` | 1, as asked | Met |
| `full-scale` with durable posts | See [thirty machines](thirty-machines.md) | | | Not measured here |

## Figures of earlier builds

These left the manual because they were not measured again. The hardware is as above unless a section says otherwise. A cell with several figures lists every run; any other is a single run.

### Throughput

These use three nodes. *Capacity* is the highest rate, in messages for each node and second, that has a p99 within 10 ms and no refusal. It was measured in runs of about 10 seconds, where the target asks for 5 minutes.

```
benchmarks/peers/capacity workloads/steady.json --cpus 0-11
bin/tidewire bench workloads/steady.json --cpus 0-11 --rate 500000
```

| Figure | Troupe | Peer | Target | Result |
| --- | --- | --- | --- | --- |
| Capacity, `steady` | 800,000 | Pekko: 800,000 | Twice Pekko | **Missed** |
| Capacity, `scattered` | 2.8 million | Pekko holds 1.2 million and fails 2.0 | Twice Pekko | Not shown |
| CPU for a post, at 500,000 | 25.5, 35.0, 30.2 µs | | | |
| Delivery p99, at 500,000 | 4.1, 4.7, 4.3 ms | | 10 ms | Met |
| Sign-in p99, at 500,000 | 4.0, 7.5, 5.3 ms | | 2 ms | **Missed** |
| Heap for a chat process, at 10,000 | 1,160 bytes | | 800 bytes | **Missed** |
| p99 at 100,000 posts a second, `--durable --rate 380000` | 83 ms | JetStream: 2,458 ms | 25 ms | **Missed** |
| `shapes/overload`: rate carried; p99 of accepted posts | 917,000; 79 ms | | 90% of capacity; 100 ms | Met |

### Recovery

The time runs from the fault, or from the end of a partition, until every room is live again for every client.

```
bin/tidewire bench workloads/node-death.json --durable
```

| Workload | Time | Audit | Target | Result |
| --- | --- | --- | --- | --- |
| `node-death` | 5.0, 5.6, 5.6 s | Passes | 4.5 s | **Missed** |
| The same: p99 of unaffected rooms in the worst second | 444, 221, 154 ms | | 100 ms | **Missed** |
| `node-death --durable` | 5.3 s | Passes | 4.5 s | **Missed** |
| `two-deaths --durable` | 8.8 s | Passes | 7.5 s | **Missed** |
| `partition --durable` | 10.0 s | **Fails** | 4 s | **Missed** |
| `partition` | 8.2 s | Passes | 4 s | **Missed** |
| `zone-loss`: three of nine nodes, 3 cores each | 15.6 s | **Fails** | 8 s | **Missed** |
| `dense-death`: a million processes and 8 cores each | 9.4 s | **Fails** | 10 s | **Missed**, by its audit |
| `small/sick-machine`: one core each, until the p99 is back, for four faults | 13, 22, 17, 10 s | Passes | 15 s | **Missed** |
| `bin/verify names death --named 250000`: entities alone, on 16 cores | 4.1 s | Passes | 3.8 s | **Missed** |

### Through WebSockets

Three servers share 4 cores and about 52,000 connections. The host starved Tidewire's first run, which failed its audit.

```
taskset -c 0-7 bin/tidewire bench workloads/sockets/capacity.json --sockets --reconnects 1 --frames-per-second 5000 -J-Xms1500m -J-Xmx1500m
```

| Figure | Tidewire | NATS | Target | Result |
| --- | --- | --- | --- | --- |
| CPU for a delivery, at 54,000 a second | 50, 46, 46 µs | 49, 45, 45 µs | No more than NATS | **Missed** |
| The median second's p99, at 108,000 | 18, 6.9, 7.7 ms | 218, 14, 6.0 ms | 1.5 times its capacity | Not shown |
| Connections accepted in a second | 1,800, 2,700, 2,400 | 4,800, 5,200, 6,000 | 10,000 | **Missed** |

### Single operations

These are from `taskset -c 0-3 bin/micro`, in turn with Erlang, mostly on a virtual Xeon whose other cores were busy. Writes had 12 cores, and saves had 8.

| Figure | Troupe | Peer | Target | Result |
| --- | --- | --- | --- | --- |
| An idle process | 124 bytes | Erlang: 1,920 | 160 bytes | Met |
| Spawns a second | 3.0, 1.5, 8.3 million | Erlang: 0.19, 0.87, 0.89 million | 4 times | **Missed** in one of three |
| Local round trip | 0.33, 0.27, 0.32 µs | Erlang: 1.08, 1.02, 0.80 | No worse | Met |
| Remote round trip | 149, 152, 144 µs | Erlang: 136, 136, 133 | Within 1.7 times | Met |
| Remote messages a second | 2.4, 2.4, 2.8 million | Erlang, tuned: up to 1 million | 3 times | **Missed** |
| Name registrations a second | 293,000, 266,000, 287,000 | Erlang: 909, 906, 803 | 200 times | Met |
| Shared state writes a second | 37,300, 36,300, 41,400 | Pekko: 1,240 | 20 times | Met |
| Saves of 1 KB a second, on five nodes | 35,500 | | 30,000 | Met |

### Interfaces

These medians have no targets. The first two rows are from `node --experimental-websocket benchmarks/interfaces/run.mjs` on 8 cores. The others are from `benchmarks/interfaces/library` on 3 busy cores, where a factor of two is noise.

| Operation | Small | Large |
| --- | --- | --- |
| A durable post from client to client, of 5 bytes or 16 KB | 3.1 ms | 2.8 ms |
| The same from the server API | 4.2 ms | 4.5 ms |
| A local send of a record with 2 or 1,000 words | 0.47 µs | 8.0 µs |
| The same within a trace | 2.3 µs | 6.2 µs |
| The same as protobuf | 0.48 µs | 0.44 µs |
| The same as a Kotlin data class | 0.66 µs | 11 µs |
