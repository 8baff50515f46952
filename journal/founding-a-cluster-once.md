# Founding a cluster once

**Problem.** A node with an empty disk cannot tell a new cluster from one that it has forgotten. If blank nodes found a
cluster by themselves, three replaced disks on the wrong side of a cut make a second cluster, which grants the same names.

These were weighed by reasoning; there was nothing to measure.

| Option | Against it |
| --- | --- |
| A setting, "found once N blank nodes meet" | It stays in the file, and is still there when the disks are lost |
| A command sent to running nodes | The first start needs an admin endpoint, credentials and a second step |
| A mark in the data folder, removed once the node is a member | The folder must be prepared before the first start |

`bin/troupe init` writes the mark: the right to found is lost with the disk, which is exactly when it becomes dangerous. The
setting `founders` remained at first for places where nobody can prepare a volume, with a warning. Copying a node's folder from `init`'s
output a second time brings the mark back; the documentation says so, and nothing prevents it.

Two more mistakes are refused at start, since both would look like lost data: `seeds` without an `address` (the node would run
alone), and a data folder that belongs to another node or cluster.

## With the setting left in place
The simulator leaves it there, and twice in 135,000 runs two wiped seeds and some new nodes founded a second cluster: a founding needed
only most of the seeds, and none at all if no seed was recognised. No rule can be safe against *every* seed being blank, since that is
exactly what a first start looks like. Short of that, one can be: **a founding needs every seed**, there must be three, and a node uses
no view before its disk has one. It then takes three lost disks, which is more than anything else bears. The price: founders must list
each other under the addresses that they announce, so one DNS name for all will not do for the first start.

The opposite failure came once in 36,000 runs: a wiped seed, removed while cut off, whose two fellow seeds had left meanwhile. It knew
nobody, and nobody looked for it. The leader now dials the seeds every 10 s.

## Without the setting
A warning is not a mechanism: the setting stayed in manifests, since taking it out needed a second deploy, and three blank seeds behind a cut founded a
second cluster. No rule can mend that while the nodes see the same at both starts, so something outside them has to differ.

| Option | Against it |
| --- | --- |
| A deadline in the setting | It is unsafe until then, and a template that computes it renews it at every deploy |
| An order to one running node | It needs the admin endpoint and a one-off job, as CockroachDB's `init` does |

We took the order, `bin/troupe found`, and removed the setting. It lives in the memory of one start, so nothing of it is left when the disks are lost.
Whoever repeats it is still stopped by any seed that has kept its disk. The builder keeps `founders` for tests, and refuses it beyond loopback.

The scenario `blank-seeds` replaces all three seeds at once with empty machines behind a cut, and catches the old setting in about half of its seeds. Its first version also gave the order
to every machine that joined later. One seed in 400 then founded a second cluster, as it must: an order to found, with every seed blank, is just what a first start is.

## Stopping
A node may be told to stop by one of its own processes or protocols, which stopping must wait for. So a thread of its own does
all the stopping, and everyone else only asks. A failed node ends the JVM by default. That is rude for a library, but a JVM
that lingers with a dead node looks healthy to whatever would restart it.

The folder's lock is a POSIX lock, which a process loses when it closes *any* channel to the file. A second node in the same
JVM would release the first one's lock merely by trying, so the JVM keeps its own list and asks that first.
