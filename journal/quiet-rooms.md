# Quiet rooms

**The problem.** A dead node's 300,000 rooms took 18.6 s to come back, although few of them had a post in that time. Each read its recent keys from a quorum and started a process. Each start was also a row in the ledger, which a restart of all read 9.4 times.

## The options

| Option | What stands against it |
| --- | --- |
| Start each process, and read the keys inside its first `publish` | Thousands of handlers would block at once |
| Claim no name until a relay or a sender asks for it | Every room has subscribers, so all are asked for at once, one question each and only after the streams have ended. The seats' lists are sent in batches while the lease runs out |
| **Claim the name and open the log as before, but load the keys and start the process at the first message** | That message waits for one more quorum read |

The last is `KeepAliveOptions.withStartOnDemand`. A resource becomes ready in two steps: once for its subscribers, and once more after `Resource.wake`. In between, the name is dormant, as after a passivation, and so can move or be given up. The replicas go on remembering it, so the next death sends it to a next owner unasked too.

Rooms that have run lately are in those lists, and the others come back when a relay asks, with crowds first. That is all that "the busiest first" comes to. The openings of logs are still served in the order of their claims.

- A row in the ledger from an earlier release is honoured once, and removed when that process stops.
- An exporter needs no process. After a restart of all, `ExportScanner` finds the topics that have something left.
- After a restart of all, every node asks for the same unheld names at once. A search of a recovery now asks the name's next owner by hash, so that they do not race.

In a scaled-down death a survivor opened 12,500 logs and read the keys of 1,100 within 3.5 s of the lease's end, and asked the ledger nothing. The full `quiet-rooms` only went from 18.6 s to 17.0 s, since [its time is in its subscribers](a-recovery-that-does-less.md#at-full-size).

## A restarted node's share

A node that had restarted stayed empty, since only a new name in the view was owed a share. Now a new incarnation is. The fair share is worked out at each round: at the view of a quick restart the lost processes run nowhere, and the node got 38 of its 50. Sleeping rooms are not counted and not moved.
