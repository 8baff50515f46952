# The baseline

Commit `9c0b450`, tagged `baseline`, is the first on which the whole service ran with its benchmark. Nothing had been tuned for
Tidewire: default G1, a heap that grows, no shedding but for posts a second old.

| `steady`, 3 nodes of 4 cores | baseline | Pekko, relays | Erlang |
| --- | --- | --- | --- |
| default rate: p99 | 2.3-2.4 ms | 0.5-1.0 ms | 3.2 ms |
| default rate: cores a node | 0.49-0.59 | 0.9-1.0 | 0.68 |
| near capacity | 22-27 ms at 800,000 | 5.0 ms at 1,150,000 | 11 ms at 400,000 |
| live heap a process | 1,400 B | 2,100 B | |

The baseline's column is three runs on an EPYC machine. The peers' are from a faster Xeon, so the table only orients. All were
measured after tuning had begun, from the tagged commit.

**It did not pass everything.** `node-death` lost nothing but took 8-26 s to recover on a crowded machine, and `partition`
collapsed and never recovered: look-ups for names out of reach were retried without bound. We tagged it all the same, because
what mended those two was speed work. [Performance](past-benchmark-runs.md) has what became of each figure.
