# Reminders

**Problem.** A timer dies with its process. An entity that must act in 30 days had to stay running, and set its timer anew at each start.

**Decision.** A reminder lies in its name's [head](one-log-for-each-name.md), so it is set and taken away by the same commits as the state. A running process has a timer for each.
Each seat indexes its heads by their first reminder, and has the process started when that is overdue. So a seat never delivers anything, and to start a process twice costs nothing.

| Question | Chosen | Dropped, and why |
| --- | --- | --- |
| Which seat starts it? | The first at once, and every seat after 2 to 7 s, until it has a higher head | Only the homes: a commit may be on any majority. All at once: three times the look-ups |
| What of a seat that missed the reminder's end? | It asks the others for a higher head first, and merges that | To start the process regardless. Its commits go only to the homes, so a spare would do that for ever |
| When does it go? | With the first commit of its handler, or when that returns | Before the handler: a blocking `receive` would then commit that, and `postpone` would lose it |
| Does `stop()` cancel it? | No, and neither does `clear()` | A stop of a passivated process opens no log, so it could cancel only sometimes. A reminder too many can be seen, and a lost one cannot |
| What if its handler always throws? | The next run waits 5 s with it | At once: the process would pass its restart limit before any message could cancel it |
| Who trims an idle log? | Each seat, by its own clock | An internal reminder, which would start the entity for that |

None of the dropped forms was built.

## Checks

In the scenario `reminders` each entity keeps a diary of what it sets, cancels and gets. It caught the planted `reminder-not-rolled-back` and `reminder-woken-only-once` with seed 1, and `reminder-of-a-stale-seat` with seed 3.
A fourth mistake, to count a handler that throws as done, passed 20 seeds, since the throw cancels the commit anyway. It was not kept.

The first form of the scenario had two wrong checks. It wanted former seats to be rid of their reminders, which they keep unused for minutes. And it missed a reminder whose handler had saved but died before the confirmation, so it now reads all diaries at the end.

Then 690 fresh seeds were clean. In 22 of them more disks were lost than is promised, which voids the check that each reminder comes.

## What it costs

One run on five real nodes that shared 8 cores, with one reminder for each entity. Its handler adds one to the state, and every state was 1 afterwards.

| Entities | Late by: median | p99 | Most |
| --- | --- | --- | --- |
| 200 running | 0 ms | 2 ms | 3 ms |
| 200 passivated | 280 ms | 528 ms | 545 ms |
| 10,000 passivated and due at once, in cold JVMs | 1.7 s | 4.3 s | 4.6 s |
| 100,000 passivated and due at once | 4.7 s | 10.3 s | 10.4 s |
| 1,000 passivated, with one node killed | 352 ms | 6.7 s | 6.9 s |
| 5,000 that fell due as all nodes were started again after a kill | 16.6 s | 18.7 s | 18.9 s |

So a crowd is served at about 10,000 a second, which is about as fast as entities with a saved state start.

## Review

A separate model review read the waking and the delivery, and found no wrong answer; it missed S310. 30 fresh seeds of `reminders` were clean. It ran no real nodes.
