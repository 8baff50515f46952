# Signing in without a name

**The problem.** After a death each lost user was claimed, started and looked up before its clients could sign in, and three times in four on the wrong node. Users were four names in five.
Sessions then talked to them across nodes, which needed abridgement and exemptions, until a colocator moved each user: a second recovery.

## The design

A *forwarder* is a plain process for each user and node. It has the feeds, and ends 2 s after its last session. The user's entity orders and writes changes as before, and stops after 5 s of rest.
The entity that ran for good had given four things for nothing. Each needed a new source.

**A sign-in has every change that was done.** A user without notes would believe any one home. So the forwarder asks `hasNoNotes`, and has its subscription `catchUp`. With notes, or a list that has changed, it asks the user.

| Option | |
| --- | --- |
| Look for notes, then read | Right, but two round trips. The [prototype](../experiments/forwarders), which fits `a70d5533`, did so |
| Both at once | A note could go between the two |
| **Both at once, and the saved state is cleared only when the user stops** | A read then holds for 4 s. That assumes of clocks what leases do, and a slower check reads again |
| No check if the forwarder is running already | No round trip, and the prototype did so. But a client that was told `left` on one node could get the room again on another, from its join |

**A live session hears of every change, or is told.** A change that all homes have comes by the subscription. If a note is still there after half a second, the user announces it to all nodes, which pass that on to those that it cannot reach.
A forwarder interrupts its sessions while the user could run beyond a cut, or does not answer for 4 s. It keeps its feeds meanwhile. With no home in reach it asks the user every second.
The prototype had a standing consultation, with monitors both ways. It missed a home that was in reach and yet lacked the change. Plain questions by name are less code.

**Members are listed** from `members/ROOM`, which the user writes under the same note, before `done`. Older folders are entered by one pass that asks each user, so it races with no change.
We rejected an index in the homes' memory, which would ask every node for each list, and a check of each listed member against its rooms, which is 1,000 reads.

**A late change undoes no later one.** A new run does not know who has changed what, so it challenges each connection once. It stays for a client that has yet to answer, which would otherwise be challenged anew at each try.

## What it costs

- A connection's first change after 5 s of rest waits for a pong.
- A user cannot start without a home of its rooms. If all three are beyond a cut, its clients are interrupted, where a user that was running went on. On the larger side of a cut of seven nodes that is one user in 35.
- A change also needs a home of its room's list, and a list reads the whole set from three homes.
- Applications can no longer write through `Chat.roomsOf`: [W400](bugs/W400-a-direct-write-leaves-a-list-wrong.md).
- The calm is dearer; see below. **A crowd of joins is seven times slower** on cold nodes of one core: [W351](bugs/W351-a-crowd-of-joins-collapses.md).

## Figures

Each is one run, made in turn on 8 cores of a busy machine. One of four nodes of 2 cores dies silently. "Before" is `6de6b2c3`, and the other rows include that day's changes to state, names and topics.

| 75,000 processes a node | all live, s | bystanders' worst second, ms | heap, B a process | cores a node in calm |
| --- | --- | --- | --- | --- |
| Before | 6.1 | 259 | 1,722 | 0.9 |
| Forwarders, with a read beside the subscription | 6.0 | 319 | 1,506 | 1.17 |
| With `catchUp`, profiled, after a longer warm-up | 5.6 | 234 | 1,520 | |

| 150,000 processes a node | all live, s | bystanders' worst second, ms |
| --- | --- | --- |
| Before | 7.8 | 313 |
| Forwarders, all sign-ins at once | 8.7 | 309 |
| **Forwarders, 2,048 sign-ins at a time** | 7.1 | 199 |

**We had expected the names to be the cost. By themselves, forwarders gained nothing at this size**, and neither had the prototype (5.6 and 7.1 s against 5.8). The gain came with the batches.
The report's `sign_in_p99_ms` flatters those (1.3 against 3.0 s), since the load holds back all but 4,096 clients before it times them.

Sign-ins in calm had a p99 of 8 to 14 ms in these runs, where we had aimed at 2. A look for notes waits behind the syncs of three seats.

**At full size**, on a quiet machine with `--durable`, one run each: `node-death` took 5.3 s and `two-deaths` 8.8 s, and both passed their audits. `partition` took 15.9 s from the heal, where it had taken 10.8, and failed on P4.
After that the checks of a heal went in batches too, and one that had timed out no longer started its user. A run with those two, without `--durable`, and with look-ups that did not wait for repair took [7.3 s](state-on-a-dense-node.md#the-heal), and failed on P4 too. Which change gained what is not known.

In the profile of the third row, workers had 36% of the recovery, compilers 20%, state 15%, the network 11%, names 5% and the log 5%. Nothing in the workers stood out.

**A barrier for each owning node was not built.** It was to replace a fetch for each pair of client and room. Most of those came from imported memberships, whose limit is in no epoch and so was doubted; such a limit now counts as none.
The fetches that are left are for positions in an epoch that has ended, which only the room can judge, or bring posts. With their pages they were about 4% of that profile.

**A change** took 9.2 ms of CPU in the whole cluster before, and 11 ms with forwarders, counting all that three idle nodes of one core do beside 120 changes a second. The rise is the list's write, and the start and stop with their rows in the ledger.
A note that all homes agree with is now withdrawn with the next save, which spares one save in three. That was not measured by itself.
To keep users out of the ledger would spare two writes, but nobody would then finish a noted change after its node's death. [A reminder does now](cheaper-joins-and-sign-ins.md).

## What failed

- The prototype's changes by name failed during planned moves: [W281](bugs/W281-a-change-starves-while-its-user-keeps-moving.md).
- A user's first word from its subscription may now be the copy that its node keeps for the forwarder, which can be of any age. So a user reads a home as it starts.
- [W350](bugs/W350-a-forwarder-of-an-early-user-hears-no-changes.md).

## Tests that changed

`CongestedForwardingTest`, `InvitationsTest`, and the cases for the colocator, the digest of lists and the longer grace went with their code. Tests that crashed a user to interrupt its sessions now crash the forwarder.
Two demand less, for the first two costs above: `ChallengeTest` answers one ping first, and `JoinInACutTest` keeps its users running, beside a new case for one that is not. A separate model review found the changed tests as strict otherwise. The fuzzer's client has since had to learn to answer pings too.

**Review on real nodes.** A separate model review made 1,755 joins and leaves on five nodes, while it killed 170 users and 120 forwarders, and often waited until the user was about to stop. After each `done`, a new sign-in on any node had the right rooms,
and so had the user's other connection; all 1,740 complete lists of members were right. It cut no network, and read `Announcements` and `Reach` only.
