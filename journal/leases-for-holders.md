# Revisions go only to the nodes that hold a user

**The problem.** Each revision of a [user's record](one-record-for-each-user.md) went from each of five seats to every node. Thirty nodes of one core did not finish their set-up in 240 s, where `b09d7e51` took 38 s ([W1201](bugs/W1201-spreading-feeds-itself.md)). A leave also waited for the slowest node of the cluster, whether or not the user was there.

## The options

Only the last was built. The others' figures are arithmetic.

| Option | What stands against it |
| --- | --- |
| Send hashes in place of revisions | It still grows with the cluster, and each change costs its holder a read |
| Filter only joins, by what the renewals bring anyway | It costs no message, but each leave still waits for every node |
| A bitmap of users for each node | Its false matches grow with the cluster |
| **A node names each user that it holds to that user's seats** | A sign-in waits for one more round trip, and the seats keep about 12 bytes for each held user |

## The rules

A lessee sends each grantor a numbered series of edits (`Interest`), inside its renewals. A new user brings a renewal forward, at once in calm and after 20 ms at most in a crowd. The user's record is read only when its lease rests on requests that name it. The grants of seats that do not know yet are older, and so run out first.

A seat that learns late makes up the revisions that it has left out, and its grant does not hold without them. If it no longer has them, it counts an admission, so that a revocation's recount fails. A seat that lacks any edit, or has not been told all users of a shard, passes everything on. So no rule depends on two nodes having the same view.

Reading the record while the seats are being told was tried on paper, and is wrong: a seat that admits the node only after a removal neither waits for it nor makes it up.

`leases.pml` has these rules, and catches the omission of each. It models one late seat of three, and neither the edits' series nor changes of view. Those are covered only by `SimulatedMembershipsTest`.

## What a change costs

These are counted from the protocol, for a user on one node and a batch of one.

| | Before, 30 nodes | Before, 120 | Now, either |
| --- | --- | --- | --- |
| Copies of a revision sent to lessees | 150 | 600 | 5, and 0 in a preload |
| Pushes and their answers, at most | 300 | 1,200 | 10, and 0 in a preload |
| Messages of the revocation | 34 | 34 | 16 |
| Copies a node gets in `thirty.json`'s preload | 73 million | 294 million | 0 |
| Copies a node gets a second from its churn of 80 | 12,000 | 48,000 | 400 |
| Early renewals a node sends a second, for 800 sign-ins | 0 | 0 | up to 1,450 at 30 nodes, and 4,000 at 120 |

So under churn alone it trades pushes for renewals, and gains little. A grantor still tests one bit for each node and revision.

## The pace of joins

With the leases cheap, thirty machines showed a second collapse ([W1460](bugs/W1460-repeated-joins-crowd-out-the-rest.md)). `JoinLine` cures it. A window that counted users alone failed two tests of crowds in one room, which need large batches, so a join weighs more if it needs a write of its own to a list.

There a join took 2.0 s while a round of the log took 156 ms. A saved entity handles nothing while it saves, and a busy clerk always saves, so each of a join's six visits to the mailbox cost a round. `Saved.saveAside` removes that wait. A session that joins again after its own leave now needs one pass, not two.

## Measured

Each figure is one run.

| Build | Run | Result |
| --- | --- | --- |
| Revisions only to holders | 8 cold nodes of one core, 41,000 memberships | The preload takes 82 s, most of it repeats |
| And 256 writes of lists open | `zone-in-repair` | It passes, and is set up in 98 s |
| The same | `stadium` | 400,000 join in 13.5 s. The cores are full, and the profile is flat |
| The same | 30 machines, 14.7 million memberships | The preload takes 129 s, with 46% of the cores idle |
| And `JoinLine` | 8 cold nodes, 88,000 memberships, then 40,000 joins | 26 s, and 8.7 s |
| And `saveAside`, fewer recounts, and others' changes of that half hour | The same | 28 s, and 11.7 s |

The last row is worse, and was not repeated. The compilers take 37% of both runs, and the shares of the clerk and its saves are equal. `saveAside` is meant for slow rounds, where it has yet to be measured.

## What stands in the way

- No part of the chat takes over 6% of a crowd's profile. A join is two rounds on five seats, a save, a write on three homes and 16 messages of a revocation, so the next gain is to drop or merge rounds.
- The 64 clerks were placed by two random choices, which put 0 to 8 on each of thirty machines. They are now [dealt out](presence-on-a-beat.md).
- A join that undoes another session's leave still takes two passes.
- Single changes have gone unconfirmed after 3 s in calm, once seven at one moment. That was [W1672](bugs/W1672-a-join-goes-unanswered-in-calm.md). 1,600 simulated joins that met their clerk's idle stop were all prompt. Sessions and clerks now log what a late change waits for.
