# O4. On saturated cores, streams end with no fault, and deadlines are missed

**Not fixed.** It is a collection of symptoms, and only one of them has been traced.

**How it showed.** At `fd9fed19`, with the cores about 80% busy or more, streams ended with no fault, `register` took over 5 s, lost processes came back late, writes were refused or late, and subscribers fell behind.

**What is left.** [Six runs](../checking-the-fixes-from-outside.md) with the cores 29% to 57% busy showed none of that. Both runs on saturated cores failed. Neither lost data or gave a wrong answer.

| Run | What broke | What the history shows |
| --- | --- | --- |
| The outside checker, seed 5105: 5 nodes on 4 cores, 92% busy | Two kept processes ran nowhere for 5.9 and 6.1 s, where 5 s are allowed | They were stopped for a move just as a new node became ready and was given its share. Its code was cold, and its own writes took up to 4.6 s. One started there, and the other on its old node again |
| `bin/verify faults --nodes 7 --seed 3205` on 8 cores | Subscribers were suspended for up to 13.5 s | Probably [O5](O5-a-relay-chases-a-topic-that-keeps-moving.md) |
| The same | Two of 93,896 writes were refused only after 5.09 and 5.14 s | The node had just restarted, and waited for a core for over 80% of its time. `Attempt` gives up after 4.75 s, so the rest had 250 ms and took more |
| The same | One node was given no name from 11 to 18 s after the first start | All nodes got mostly `NoMajority` then. This one got its first name at 24 s |
| The same, in the logs | One stream ended with no fault, 19 s after the first start | "An answer would take over 4.5 s". The check does not count that on starved nodes |

**Cause.** The waits inside the nodes were not traced. `Mover` hands a share to a new node as soon as that hosts the kind, and learns how slow it is only from the first batch, which is stopped by then.

**Fix.** None was tried.

**Test.** `SlowNewNodeTest`, marked as expected to fail, shows the first row in the simulator. If a new node's packets take up to 0.4 s from the moment that its share is stopped, a process runs nowhere for 5.75 s.
In a trial in which that node's thread of the names was held up for a second at a time, one ran nowhere for 17 s; that was not traced. O5 has a test of its own. The other rows have none, and have shown only on real nodes with saturated cores.

**Cost.** None, since nothing has changed.
