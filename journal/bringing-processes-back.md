# Bringing processes back, and keeping them stopped

When a node dies, its 83,000 kept processes must run elsewhere within 5 s, of which the lease takes 3.

## The replicas remember
The design read the ids from shared state. But the replicas already have each name in memory, so a kept name stays in their tables as an
*orphan* when its lease runs out. Each seat, 500 ms after the one before, sends the orphans to the node that a hash picks. Everybody picks the same
one, so requests meet and do not race. Shared state, the *ledger*, is read only when the replicas have forgotten or disagree. We did not build
recovery from the ledger alone, so there is no figure for it.

A replica that was paused sees every lease lapse. It looks up one orphan per lease first, which tells that from a death.

| five nodes, 83,000 kept and 166,000 other processes each, on a shared machine (`bin/verify names`) | |
| --- | --- |
| start them all, with their ids on disk | 5.0, 6.0, 7.0 and 10.2 s |
| from a silent death until the last runs elsewhere | 3.34 and 3.37 s |
| a second death 3.0 to 3.1 s after the first: from that one | 3.31 and 3.50 s |
| three nodes: the longest drain, which hands over up to 83,000 | 1.0 and 1.1 s |
| four nodes, all killed: from their start until all 83,000 run | 10.7 and 11.3 s |

A limit on the wardens' reminders later took the second death to 4.74 s: the first victim's orphans had used up the shard's one unlimited round. Now each
lease's orphans get their own, and it takes 3.14 to 3.52 s (four runs).

These processes do next to nothing when they start. Tidewire's do much more, and take longer.

They are supervised inside the protocol, with the supervisors' own limits and backoff, and not under a `DynamicSupervisor`: the name must
stay on the node through a restart and after giving up, or the next message would start the process again elsewhere.

## A stop that came undone
Two holders never appeared. What the simulator found, again and again, was a process that ran after its stop had been confirmed.

| cause | seen in | remedy |
| --- | --- | --- |
| A node claimed a stale orphan and died before it read the ledger. Its grants then looked like those of a process that had run | 6 of 1,000 seeds (one traced) | such a claim is marked *tentative* |
| A start was retried elsewhere, confirmed and stopped, and then the first request won | 3 traced | a request dies with its stream |
| The ledger is an add-wins set. A revived process's id was added again, or the remove had seen no add | 4 of 160, with the real ledger | below |
| The two replicas that had missed the stop became a majority when the group shrank | 1 of 300 | a change of group casts doubt on orphans, and one dissenting replica is enough to ask the ledger |

One seed of the first thousand lost a process the other way: we believe an audit found its id while a claim had the name, and the claim was
withdrawn. An audit now marks such a name too. Another, with the real ledger, was forgotten because the ledger was read at the instant of a heal,
before the id had reached its homes. An absence is now believed only in a calm cluster, and every shard is audited each 5 minutes in case that
was too soon. For the same reason an audit made while a node is away is repeated when it is back: after a crash of all, one seed had an id on that
node's disk alone.

For the ledger we first turned down tombstones ordered by fencing tokens, since they can never be deleted, and relied on reading a majority of its
homes and on waiting for calm. That left about one undone stop in 15,000 runs. [The next attempt](keeping-a-process-stopped.md) took the tombstones.

## A joiner's share
Each node gave a joiner its share once. On a loaded machine the joiner came up short, and a story showed why: while it stalls, the wardens take
its orphans for lost and start them elsewhere (11 of 38 arrived). Now the givers look again, up to three times.

## Order between a name and a pid
A message that waits for a look-up could be overtaken by a later one to the pid, or by the news of its sender's end. Blocking every first
send would have held up bystanders during a recovery. So a process is held only if it sends on to the holder's node, or ends.

The first version waited for any holder. Two processes that wrote to each other while both were stopped then each waited for the other's
successor, until their messages were dropped 10 s later. We found that by reading, and the test showed it. Now a process waits only for a holder
that is running.
