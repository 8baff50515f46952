# Auditing clients, not sessions

The first audit judged each session from its `Live` to its end. That let figures improve while users gained nothing:

- A delay of 12 s, planted in every sign-in, passed with `within_capacity: true`.
- `node-death` reported about 400 deliveries `signalled`. What the killed node's own clients missed, about 57,000, was not counted.
- `rolling-restart` had no bystanders, and reported their p99 as 0.0 ms.
- An overflow, a refusal and a second of slow deliveries each counted as the overload that explained them.

Now the unit is the client, across its sessions and nodes. [The benchmark's page](../benchmarks/README.md#the-rules) has the rules, and the tests in
`tidewire.audit` plant a breach of each.

## Where a killed node's clients keep their positions

The benchmark's clients run inside the node, so a kill would take their positions with it. Only the last option was built. The figures are arithmetic,
for a node with 170,000 clients and 24,000 deliveries a second.

| | why not |
| --- | --- |
| Work the positions out from the time of the kill | Then the benchmark decides what a client had, and cannot see a repeat or a hole at the seam |
| Stop the clients shortly before the kill, and send their state over | Each 0.1 s of deafness adds about 1,700 missed deliveries, where the target is 1,000 in all |
| Keep all clients' state in a mapped file for the whole run | It moves the benchmark's bytes out of the heap, so the heap a process would fall for nothing |
| Clients in a process of their own | That is a benchmark of sockets, which costs more than all the rest |
| **From 2 s before the kill, append every change to a mapped file for each heir** | |

An append takes no system call, and survives SIGKILL. The same log carries a drained node's clients away one by one, with their open posts. Between
machines it is copied as it grows, so the last few milliseconds are lost, as they would be on a real socket.

A client's state in a room grew from 24 to 32 bytes, for the epoch and for the time since which it was away.

## What may explain a refusal

"Only a rate above capacity" is circular if capacity is the rate at which nothing is refused. We considered three ways to tell:

- **The operator says so.** But a search for capacity does not know beforehand.
- **A slow second nearby**, as before. That is the trouble excusing itself.
- **In most seconds before the first event the cores are nearly full, or a node uses a whole core and is slow.** This is a property of the rate, and no stall
  or later storm can produce it. We chose it.

Our first version asked only for slow seconds. But posts wait while their client signs in, so slow sign-ins would have made those seconds, and excused
themselves. Now only an event excuses a slow sign-in.

Its weakness is that a machine which is busy with other work also counts as above capacity. The report says when the audit took that view.

## Bystanders

A room used to stop being a bystander at its first gap, so the system chose who was measured. Now only the events choose. In a partition that has a visible
price: a room on the poster's own side whose name is held by the other side is a bystander, and its posts wait for seconds. That is what its users see.

## What it found on its first day

In the scaled-down `partition`, a user that lost its name kept its clients waiting for 6.5 s without a word, and an acknowledged join was taken back
for a moment after the heal, which repeated posts. Both were invisible to an audit that began afresh with each session.

## Excuses that were too wide

A review found four. `GapCheckTest` and `JoinCheckTest` plant each fault, and the earlier audit lets those stories pass.

- Reading from before a join was not checked while an event was felt, nor in a replay. A fixed allowance for hearing late cannot work, since a cut may last any time.
  So the audit follows what the client must know: each leave that it was told of, and each one before its last sign-in.
- Any later gap covered a missed post, and a client that left while it was not live counted as signalled. In one overloaded run that was 199 of 95,108 deliveries.
- One fault explained any number of `NEW_EPOCH` gaps. Forbidding late gaps would fail a slow but true recovery, so each event now explains one, however late.
  In small runs with one fault no client got a second. In the overloaded run 49,524 did, after nodes had lost each other with no event behind it.
- `INVALID_POSITION` was excused by anyone's churn. It now needs that user's own leave and join.
