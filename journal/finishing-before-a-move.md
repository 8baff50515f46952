# Finishing before a move

The waiting and letting in that this page tells of have given way to [tries](addressing.md).

## The problem
A kept process that was moved stopped as soon as its mailbox was empty. One that handled a job at a time, and postponed the others while it waited for a
database, had done 8 of 100 jobs. The documented way to passivate a process failed 3,642 of 20,000 calls. Now it is 100 of 100, and none of 20,000,
also on two cores.

The rule is simple: the senders are *recalled*, which means that they keep new messages until there is a successor, and the process stops once it has no
postponed messages and no callbacks. The difficulty is that each of these waits can depend on another, and that a kept message expires after 10 s.

## Whom to let in
Two wallets that ask each other are moved at once. Each waits for a reply to a request that is being kept from the other. So some messages must be let in,
but each may bring new work.

| Tried | Result |
| --- | --- |
| Let all in when the process gets no further | Six wallets with a backlog of 2 s, and one ask in 25 jobs: the drain took its full 30 s, and 8,680 of 19,800 jobs were done. Each ask waited seconds for the next admission, which also brought seconds of new jobs |
| Two times in three, let in only senders that are finishing too, or whose reply is held up | 4,984 of 19,800. Each ask still waited for a check whose interval doubles |
| **The same, and the node of such a sender asks for it at once** (`Question.Hurry`) | All jobs are done, and the drain takes 0.6 s; 0.8 s with one ask in 5 jobs |

We did not build faster checks in place of the request. Every admission sets free the messages by pid that a finishing process holds back, so a
stream of those would have kept it alive.

The first version hurried only for senders that were finishing. The last wallet then got stuck: the others had moved, and their replies were queued behind their
own requests to it. Only a reply counts there, and no other send by pid, or a sender that alternates between name and pid could put off a move for good.

## What else kept the senders waiting
The simulator demands that nothing sent by name is lost on a steady side with a majority. It failed 7 of 390 seeds. Three of those were the fault of the system:

- **The last sends.** A process's successor waits for its messages by name. One was for a name beyond a cut, so the successor started 10 s late. We could have handed over the name at once,
  but then the successor's "join" could overtake its predecessor's "leave". So those messages are dropped, only when others have waited 7 s. (Its watchers [no longer wait](the-end-of-a-sender.md) for that.)
- **The disks.** A stop held the name until it was written, which took 5 s a try with two of three homes away. An earlier version of the check excused that. But a waiting sender starts the process
  again whatever the disks say, so the name is now released for it as soon as the stop has its stamp. The excuse is gone.

The first of these seeds also showed a message that missed an admission, because it had to wait for an older send while the holder was recalled again. A recall now waits for it.

The other four were the fault of the check. It counted the seats of [unconfirmed replacements](replacing-a-machine.md), which must not count. They are now left out, but only while
their side cannot fence off the nodes that they replaced.

## Saving before a stop
A process may save its state in `onIdle`, and stop in the callback. The passivation waited until there were no more callbacks than before `onIdle`, so an older callback that ended
was taken for the save. Now each callback knows whether it goes back to `onIdle`. The simulator had missed this because its processes stopped only in `onIdle` itself.

A first check of `onStop` at a node's close was never reached in 180 seeds, since it asked for 8 s without a fault. We saw that only because its count was missing from the report.
