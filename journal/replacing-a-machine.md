# Replacing a machine that may still be running

## The problem

A seat belonged to a node's name, and a new start of that name counted 3 s after it was admitted. That is right only if the old start has ended.
With seven real nodes, three cut off and one of those started elsewhere as the operations guide said, both sides had three of a group's five seats,
and two holders answered for as long as we watched. The same went for the voters: a restart of the cluster counted them by name.

No check had found it, because in the simulator and in `bin/verify faults` a node could start only after its last start had ended. The documents
listed that as an assumption, and so it was never tested. But an orchestrator replaces a silent machine without asking.

## What cannot be done

Three of five seats lose power and come back with their disks. Or: three of five are cut off, and snapshots of their disks are started on other
machines. The remaining two nodes get the same messages in both cases, and must go on in the first and wait in the second. So no protocol
among the nodes can be enough. Some evidence has to come from the machine itself.

## Options

These were weighed by reasoning, except where there are numbers.

| Option | Why not, or why |
| --- | --- |
| A random id in the data folder | A snapshot has the same id |
| The same address | A DNS name follows the replacement. The code believed that "two nodes cannot listen at one address" |
| A counter on the disk that peers have seen | It exposes a snapshot from before the cut, but not one from after |
| Seats serve only under a lease from the voters | Names would stop on the smaller side of every cut and whenever there is no leader, and the voters would have the same problem among themselves |
| The other seats fence the old start off | It needs no evidence, but it needs a majority of the *other* seats. Alone, it would make every power cut wait for an operator |
| Evidence from the operating system | It covers any number of restarts, but no replacement |
| **Both** | Evidence where there is some, fencing where there is none, and an operator where neither works |

**Evidence** is something that two running nodes cannot share: a port or a locked folder within one boot, or the same hardware in another boot.
Each start's fingerprints (`Location`) are kept with the view, so the evidence does not depend on what the new start finds on its disk. That is why
a node that is wiped and started in place needs nobody. A note of an orderly stop in the folder covers volumes that move between hosts.

After a reboot the hardware alone would do in theory. We ask for the same folder too, down to its inode and its time of birth, because virtual
machines from one image can share `/etc/machine-id` and even the address of a network card. A fingerprint that cannot be read is random. So in a
container that can see no hardware a power cut waits for an operator, unless `machine` is set, and the node warns of that at its start.

**Fencing** needed no new message. Seats already report a view as *settled* once no holder can count a lease of theirs under an older one. The leader marks
the new start as unconfirmed, and clears the mark when a majority of other seats has settled in each of its groups. An unconfirmed seat does not count
for a group's next step either; otherwise the group could walk away from the old majority in two steps.

The mark is for the whole node, not for each group. One stuck group therefore keeps the node from granting names in all its groups. That is as if it
were still dead, and lasts only while three seats of some group are away. It saves a second mechanism.

## The old node must learn of it

The documents said that a replaced node stops when it learns of its successor, but it never did learn. The members turned it away as a twin, so it got no view, and it stayed ready and
answered stale reads for good. Both fault checks ended the old node themselves a few seconds after the heal, and so never saw that.

A refusal now carries the number of the refuser's view, if that view holds the namesake. A node that was admitted under an earlier view then stops. The other choice was to let
it have a stream after all, over which it could also hand over. But every protocol keeps its peers by name, so each would have had to learn of two peers with one name.

## What else assumed that the old start had ended
Repeating one seed of `bin/verify faults` on several machines found two more such assumptions.

- **Fences were collected too soon.** In 4 runs of 18, an add that lay only on the old machine's disk came back, and undid an acknowledged remove. See [handing over](handing-over-after-removal.md#a-node-that-was-replaced).
  A disk that was wiped in place, and later restored from a backup that was taken during a cut, could do the same, until [S10](bugs/S10-a-disk-that-comes-back-undoes-a-remove.md).
- **A monitor said `NO_PROCESS` of a process that still ran**, because a new start of its node had connected. We could have carried the evidence above in the handshake, and kept that reason for ordinary restarts.
  But `NO_CONNECTION` is always true of an earlier start, and a node that had not seen the restart gave it already. So that is now the only answer, and the list of earlier starts is gone.

## How it is checked

The simulator now cuts machines off and replaces them while they run on, and so does `bin/verify faults`. The Spin model has a variant with a second start
of one seat (2.2 million states), which finds two holders if the new start counts at once, or if it helps to fence off the old one.

| Planted bug | Found by | Failing seeds |
| --- | --- | --- |
| A replacement counts at once | `names`, and real nodes | 4 of 200 |
| It helps to fence off the old start | `names` | 4 of 200 |
| Replacements of most voters restart the cluster | `membership` | 11 of 1,900 |
| A token ignores the holder's view | `tokens` | 10 of 2,286 |
| Views go on from the backup's | `restore` | 5 of 20 |

Three first attempts caught nothing. On real nodes the cut fell on one zone, and no group has three seats in a zone; and then, on busy cores, the
replacement was admitted only 3 s before the heal. The fault now cuts off seats of a contested name, and waits for the admission. The `tokens` scenario missed
its bug in 500 seeds while most claims failed for want of a lease and few links were cut. One seed in 4,000 also replaced *every* machine with an
empty one, after which there is rightly no cluster; the fault now leaves one member.

## Fencing tokens

A token begins with a view's number. It fell in two ways.

- The number came from the replicas' views. Majorities two steps apart need not overlap, so three replicas that were 9 ms late gave a new holder a lower
  token. Now the holder's view counts too.
- A restore of all disks brings back an old view, and only the time of day knows better. So a restart of the cluster now jumps to a count of quarters
  of a second, which is ahead of every view since a leader makes at most one in that time. The first idea, the larger of that count and the old leap of
  1,000, fails: restarts in quick succession leap ahead of the clock. The second, to leap only when the clock is behind, fails when two
  machines' clocks differ by more than a restart takes. So the leap is now 5, which a restart outlasts.

Views thus take 33 bits, which leaves 30 for tokens within a view. Each shard now counts by itself, and refuses once it has used them up; before,
the count would have run silently into the next view's range.
