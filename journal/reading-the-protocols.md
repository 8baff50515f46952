# Reading the protocols for bugs

State, names and remote processes had passed thousands of simulated seeds and the fault check on real nodes. A separate model review then read them through, asking of each promise what it rests on. Each bug below has a test that fails without its remedy.

| Found | Why random faults had not | Remedy |
| --- | --- | --- |
| **Replacing disks in turn lost data.** A node was ready 3 s after it joined, whatever it had copied, and *ready* is what a rolling restart waits for. With slow disks 3,072 of 20,000 elements were left | The checks wait for the repair by the metrics, which an orchestrator does not | Ready includes having copied all that is in reach |
| **A removed element returned.** Add it; a home goes away; add it again; remove it; lose the other two homes. The second add had retired the first on those two alone, so the remove never saw it | It takes three faults, and one writer adding twice | Replicas say what a row replaced. If they differ, that removal is written to three disks before the add is acknowledged |
| **One disk that hung stopped every catch-up**, since a starting node waits for all members in reach. Nothing was logged | Simulated disks were slow or failed, but always answered | After 20 s a disk counts as failed |
| **A signal could take 7 s.** It waits behind a large message, and the network is cut just before its sender gives up at 4 s. The receiver then began its own 3 s | Two delays must line up within a second | The receiver, too, gives up on a frame that was announced 4 s ago |
| **Two names of one process did not keep order** until both were cached. This was a documented limit, but P1 has none | | The sender waits for the earlier look-up. Two kept processes are exempt, as they are never one |
| An answer to a pull counted as complete although the puller's disk had been emptied meanwhile | The answer must be 2 s late | It is dropped |
| A checked exception from a subscriber's function, which Kotlin allows, ended the thread of shared state without a word | The simulator runs no application code | Anything thrown ends only the subscription |

Nothing was found in the lock on names, the fencing tokens, counters, or the tables of links and watches. Three of the seven lay between
two parts, each of which was right by its own account. The fix for MicroRaft's pre-vote defect had no test; a scripted election now fails without it.

**What the reading missed.** Right afterwards, 36,000 more seeds found that a leaving node could be let go before it had handed over, and that
homes with failed disks counted as settled, so that a group could move away from its only copy. The first lies in membership, which was not read.
The second was read, and taken on trust because a comment said that it was intended.

## Choices
- *Ready* could have meant that every shard answers reads. But after a restart of all nodes with one missing, the homes of that node's
  shards would then never be ready, and their applications would not start. The price: a node that is cut off from both other homes
  is ready without their data. A node whose disk does not work is not ready.
- For the returning element, a remove could have carried all the removals that the homes know of in its shard. That is exact, but may
  be a megabyte. What was built costs one more round trip, and only for a repeated add while a home is away. It leaves a narrower case: two adds
  by one node that were acknowledged by disjoint sets of nodes, met only in repair, and were then removed while a home was away.
- For the signal we first had each packet say how far behind its sender was. Another fix had meanwhile put the newest frame's
  position into each packet, which does as well, so ours was dropped.

## Left as it is, and documented
A namesake that was turned away keeps trying, and takes over after 5 s of silence. A shard whose homes have all restarted waits for every
seat, and holds up other repairs meanwhile. Half-received messages had no budget for the whole node; they have one now. A failed disk is not replaced by
itself. One client can keep about 3,000 empty rooms alive. A child of a `DynamicSupervisor` that passes its own limit is reported to the owner
and not to the parent, since an exit to the parent would end its siblings.
