# The first runs on many machines

Tidewire has run at full size: 30 million processes and 4 million messages a second, on 120 machines and on 12. No post was lost,
duplicated or reordered in any run. **On 120 machines P4 has no slack after a zone is cut off**, and `full-scale.json` has yet to pass its audit.

| Aim, on 120 machines | `full-scale`, at f5daeb0 | `machines/120-cut`, at 236ecd9 | |
| --- | --- | --- | --- |
| Nothing lost; no healthy node suspected | 0 of 797 million deliveries; none | 0 of 179 million; none | met |
| Up within 2 minutes, with all processes | 95 s | 97 s | met |
| A silent death: last signal; recovery within 5 s | 3.2 s; 4.1 s | | met |
| The cut: last signal (P2: 5 s) | 4.1 s | 3.8 s | met |
| The heal: every subscriber current (P4: 3 s) | 2.9 s | 1.7 s on 119 nodes, **3.2 s on one** | see below |
| The heal: every room live again | **17 s** | 10.5 s | |
| Calm p99 within twice a bare echo's | 14.1 ms against 6.9 | 19.7 ms; no echo was run | missed |
| The audit | **failed** | passed | |

- The first audit failed because the zone's sessions still refused posts 10 s after the heal. They came back through a window of
  fixed size, which now adapts. The second run has that change; `full-scale` has not been run again.
- On one node of the second run, shared state and some deliveries stood still for 2.2 s, just after the heal. **We do not know why.**
  The audit passed only because it allows 250 ms for separate clocks. We found no lock that explains it, and a node now
  [says why it stalled](../journal/telling-stalls-apart.md).
- **Latency does not return after the heal**: p99 stays near 25 ms. Probably that is because the zone's users were started on other nodes
  during the cut, and nothing brought them back to their sessions. [Now they follow](../journal/users-follow-their-sessions.md), which on six
  nodes removes four fifths of the extra packets. Whether that cures the latency is not known.
- **No run on separate machines is of the present code.** At `925a531`, the same death and cut on 30 small nodes of one machine
  (`machines/30-on-one`, 450,000 processes) passed the audit: last signal 4.1 s, replicas agreed after 1.9 s, every room live 3.9 s after the heal.

![The full-scale run over time](full-scale.png)

The machines are virtual, with 4 cores and 16 GiB unless said otherwise. They differ in speed by up to a factor of two, and their
packets pass through tunnels on those same cores. TLS, names and durable state are on. **Each column is one run.** The reports, and
each node's figures, are the `machines-*` files in [benchmarks/reports](../benchmarks/reports).

## In calm, and what grows

250,000 processes and 33,333 messages a second on each node. Figures are the median node's. Each cell has an earlier version of the
code under ZGC, and then, where it was run again, a later one under G1 on machines that were slower: see the echo.

| Nodes | 12 | 30 | 120 | 12 of 8 cores, ten times the load |
| --- | --- | --- | --- | --- |
| Workload | `machines/12` | `machines/30` | `full-scale` | `machines/12-dense` |
| Delivery within a node, p99 in ms | 3.3 | 3.6; 5.3 | 4.9; 6.3 | 4.2 |
| Round trip through a remote room, p99 | 3.0 | 3.3; 6.3 | 4.5; 14.1 | 8.0 |
| Bare TCP echo at that packet rate, p99 | 1.8 | 1.9 | 2.0; 6.9 | |
| Packets sent a second | 6,600 | 7,400; 7,400 | 8,500; 8,300 | 35,500 |
| Cores of the JVM | 0.66 | 0.70; 0.81 | 0.74; 0.88 | 2.7 |
| ... of which the network's thread | 0.20 | 0.22; 0.26 | 0.25; 0.32 | 0.54 |
| ... and shared state | 0.23 | 0.24; 0.24 | 0.25; 0.22 | 0.83 |
| Heap after a collection, in MB | 433 | 488; 293 | 785; 293 | 4,150 |

- **Packets grow by 30% for ten times the nodes, and CPU with them.** A post to a large room is one frame for each node that has a
  member: 2,200, 2,600 and 3,100 frames a second. With more peers, fewer frames share a packet. Leases and feeds add 12 frames a
  second for each peer, but those wait for a packet that leaves anyway.
- **The live heap does not grow.** What seemed to under ZGC was garbage that it had left behind.
- The echo's packets go to one peer at a time. A large room sends 119 in a row from one thread, which is the likely reason for the
  missed p99. We did not try a second thread.
- The longest round trips in calm were 0.1 to 2 s. The echo's, too, reach half a second here.
- On 30 machines a death was recovered from in 4.2 s, and after the cut the last signal took 3.7 s and subscribers 1.6 s. That run
  fails its audit for a machine that had to be replaced during the set-up.

## Millions of processes on a node

The dense run, without faults and before the present store, passed at the fourth attempt; [the journal](../journal/running-on-many-machines.md) has the other three. It needs
`-XX:SoftMaxHeapSize=13g -XX:ConcGCThreads=4` with its 24 GB of ZGC heap, and sessions that open in waves. Shared state runs on
one thread, and a million presence entries at once take it half a minute or more. So a death at this density takes far longer than 5 s.

## A thousand nodes

[experiments/thousand-nodes](../experiments/thousand-nodes) runs the real membership, names and state in simulated time, with 1,000
kept processes a node. Its streams are ideal: no TCP, pings or CPU cost.

| Nodes | 12 | 120 | 1,000 |
| --- | --- | --- | --- |
| Founding, after the last node starts | 1.25 s | 1.25 | 1.25 |
| A dead node's processes run again | 3.05 s | 2.95 | 2.95 |
| Messages that an idle node sends a second | 130 | 970 | 7,900 |
| Rows on the median node, and on the fullest | 3,100, 3,200 | 2,900, 5,000 | 2,000, 13,700 |

**The first thing to break is the heal**, which is at its limit on 120 nodes. In calm it would be the leases: 8 messages a
second to each peer, and 4 more for feeds. At 1,000 nodes there is too little data for them to ride on, so they would be up to 12,000
packets a second, more than all of Tidewire's today. Next, 512 shards leave a node one or two; found such a cluster with more.

The runs above had `JAVA_OPTS='-Xms8g -Xmx8g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages'` and no `--durable`.
