# Addressing: one pid for each message, while its sender lives

## The problem
Of the 88 bugs of `names`, 62 were one family, and twelve of those were open. At least 15 pages name an earlier fix as their cause, and the cures of N11 and N93 had to be undone.

| Cause | Bugs | Open |
| --- | --- | --- |
| Sends outlive their sender | 22 | N2, N11, N44, N52, N54 |
| A move holds senders back for as long as the work takes | 21 | N88, N93, N94, N97 |
| What has piled up must be paced | 10 | N65 |
| Other effects overtake a waiting send | 9 | N71, N76 |

The second row was the root. A send could wait minutes for a moving process, so its sender's end could not wait for it, and so came last sends, fetches and couriers.

## The invariant
**A message is given to one pid, once, while its sender lives, and finding that pid waits at most a second for application code.** From there it is a message by pid. The rules are in [the guide](../docs/names.md). [The outbox](the-outbox.md) and [the successor's mailbox](the-successors-mailbox.md) have pages of their own.

| Turned down | Why |
| --- | --- |
| Suspend every sender until its look-up ends | Look-ups become serial (2 s against 0.2 s in N76), and one dead node freezes a router |
| One stable address for all runs | Links, monitors and calls would move with the process, and a pid would come to mean another process |
| Send again, or let the mailbox travel | Either brings back last sends, or a second path whose order must be kept. A mailbox that would be lost [does travel now](inherited-mail.md) |

### What is impossible
- **A bounded signal, the true reason and order, under a stall.** When the signal is due, a message is beyond a silent link, which may heal or never will. The true reason would overtake the message or hide its loss, and waiting breaks P2. So a watcher gets all its messages and then the true reason, or `NO_CONNECTION`. Likewise, a last message for an unreachable name must be dropped, come late, or keep the successor down. It is dropped, and that is signalled.
- **Moving a process that always has work, and needs messages by name to finish it.** Answers cannot be told from new jobs. Letting both in never ends, and letting neither in never finishes.

### The model
The rules were first explored as a [state machine](../experiments/addressing-model/model.py): 13 stories and 3.3 million states, with two senders, moves, crashes, lost nodes and leases, cuts, monitors and ends. Order, no duplicates, signalled loss, one holder, no loss without a fault, and progress all hold, and it catches 15 planted mistakes. It has no clock, sizes, registered names or groups, and its lock is atomic. It is no part of the build, since the simulator asks the same of the real code.

## Tries
A move used to shut senders out until it was done, and guessed whom to let in and when (`NeedForMail`, doubling checks, reprieves for the waiting). Now it shuts them out for a second at most, and tries again when the process has caught up. That alone closed N88, N93 and N97.

The process itself says when it has caught up. A first trial looked every 5 ms, which misses short idle moments and costs 200 looks a second for each process in a drain.

Where the code differs from the first design:

| Design | Built | Why |
| --- | --- | --- |
| The next try waits until the process has no work | One that was called off for a slow *node*, and has let nobody in ([N116](bugs/N116-a-bystander-misses-the-end-of-a-try.md)), is repeated as soon as that has answered | The work was not the cause, and a process whose callbacks overlap would wait for the last try |
| The last try is like the others | A sender waits up to 2 s for its recall | Never calling it off lets a stalled node expire messages again (N93). With 1 s, two nodes that answer in over a second put a move off for good |
| Progress is a new low of the work | After the commit, also a new low of what is ahead of the request to stop | Under a faster stream by pid the mailbox never shrinks, and a backlog by name would be cut off |
| Registered names end at the commit | They take no messages from then on, but the lock is kept until the death | After a last try the process still works, and may rely on being the only holder |
| A late `stop()` of `onIdle` was put off until the next recall | It is called off, and `onIdle` runs again | A message that is let in after the save would otherwise be lost with the process's memory |

**Costs.** An overloaded process moves 12 to 15 s later. After a last try, messages wait for the successor until the old run ends: for a process with a callback that never ends that is 15 s in which calls time out, where they were let in every 7 s. Cheap messages that pile up behind long handlers look like overload, so they bring the last try on: in `AliasesTest` 173 of 200 messages by a registered name then come back.

### Tests that followed the behaviour
| Test | Change |
| --- | --- |
| `TurnedAwayTest` | Went with its mechanism: nobody is turned away for longer than a try. Its story, a message that has waited through a cut and then meets a move, is in `TriesTest` |
| `FinishingWorkTest`, the five minutes | Work that shrinks is finished. Work that goes on without shrinking ends after 30 s (`TriesTest`) |
| `AliasesTest` | A `receive` waits 3 s and not 2. A long `onIdle` has its stop called off, and a brief one not. In a stop hook and after a last try, a registered name has no holder. A message for a hung process dies with it, which a monitor tells |
| `WaitingSendersTest` | The stop timeout is 70 s, so that its 30 s of loading end before the last try |

## The simulator
`node` and `stranded` now draw handlers, saves, `onIdle` and stop hooks of up to 12 s, a stop timeout of 16 s so that last tries happen, and faults aimed at the two nodes of a move. Each entity greets another as it starts and as it stops. The new demands:

- Without a fault, a look-up ends within 1.5 s, whatever the application does.
- An entity's messages by name follow those of its earlier runs.
- A watcher is told within 5 s of its target's stop hook, and of the end of a successor to which its node sends.
- A kill by pid does not overtake its maker's monitor of the name. A drop fires its sender's monitors of the name.

Three checks had to learn the new behaviour. Time in which the application holds mail up does not count towards a message's 15 s. After a last try, a message by name may pass a run that still gets messages by pid. And a drop, which excuses a `NO_CONNECTION`, can come 3.5 s after its sender's end, or at once for a registered name.

One seed in some 1,400 broke the 15 s, which is [N114](bugs/N114-a-late-message-waits-on-with-a-successor.md). The first answer was to let the check count from when a message gets its pid. That weakened the promise, so the system was mended instead.

Another seed showed a holder that the history did not know: a process that won a name while its outbox emptied, and so never heard of it. A monitor that had found it was judged from its own making, 2.8 s after that holder's death. The 5 s now run from that death, as for any holder.

A first version excused a message for 15 s after *any* slow code of its name. Short hooks are so frequent that some messages were never judged, so the holdups are now added up instead. Guessing the last try from old calls missed cases, so the checks ask each node whether it has cached a pid that has not started.

Of the model's 15 mistakes, 14 are planted in `verify/planted` and caught, each within 60 seeds: twelve under their own names (a repeated send as `sent-twice`), and two as `overtaken-name` and `unfound-holder`. `drop-spares-monitor` changed no step of 60 seeds: a monitor that is still open then is on the holder, and the loss signal between the two fires it anyway. `monitor-ignores-successor` survived 200 seeds until the check followed the successor's pid.

**The sweep.** At `6dafd6bf`, with assertions on, 4,600 fresh seeds passed and none failed: 1,000 of `node`, 800 of `stranded`, 600 each of `entity-writes` and `two-writers`, 500 each of `names` and `resources`, 400 of `keeping` and 200 of `topics`. The aim was 10,000, for which the machine was too busy. The planted bugs were last run before N114 to N116 were fixed.

## Review
A separate model review read the tries, the changed tests and the simulator's checks. It found [N116](bugs/N116-a-bystander-misses-the-end-of-a-try.md), a bystander that missed the end of each try, and confirmed it in the simulator.
It also found that the check of gaps was switched off by a slow *sender*, and that the scenario had been given 30 s more to settle. Both were taken back. The sorting of the tests was accepted.
The fixes of N114 to N116 were read. N114's 3.5 s can also pass on a congested stream, with no fault; its signal is then merely early.

A later model review compared `ChatCheck` and `Judgement` with `54a85b3e`. Both are stricter: a lost post must be signalled in 5 s and not 10, and `SaveCheck` is added. Nothing else in them changed.

## The last checks
These ran while [the pace of drains](pacing-a-drain.md) was changed, and before the taking back of a share was deleted.

- **Fresh seeds: 6,599 passed and one failed.** They were 1,300 of `node`, 1,000 of `stranded`, 700 each of `names`, `resources`, `entity-writes` and `two-writers`, and 300 each of `keeping`, `stack`, `resources-stack`, `tokens` and `topics`. The last 3,100 had the new pace and N230's fix.
- **The failure was a mistake of the check**, which is [N291](bugs/N291-the-simulator-misses-a-successor.md).
- **The outside checker**, unchanged, passed at its full load (seed 50301, 1,536,399 cases), at its light one (50302, 976,601) and with planned faults only (50304, 2,466,062).
- **Planted bugs.** The simulator caught 93 of 95. `skipped-stop-hook` and `topic-leaves-before-copy` survived their 40 and 80 seeds, and were caught two commits later at seeds 13 and 64. They now have 600, and stop at the first catch.
- **A call through repeated cuts** had its outcome after 14.0, 15.0 and 12.5 s, so the 15 s have no margin. Each is 3 s after the last cut began. By reading, the call is in a live holder's mailbox by then, and only the end of the stream can fail it.

**That sweep ended at 10,000 seeds: 9,999 passed, and the other is N291.** They were 2,000 of `node`, 1,500 of `stranded`, 1,000 each of `names`, `resources`, `entity-writes` and `two-writers`, and 500 of each of the rest. They ran on four builds, and only the last 200 with the fixes of N290 and N292.
With those, seeds 1 to 160 of seven scenarios passed, and 420 fresh seeds of `node`, `stranded`, `entity-writes` and `resources`. The changed check still catches `monitor-ignores-successor` (seed 47), and `heir-is-not-told` is caught at seed 52.
