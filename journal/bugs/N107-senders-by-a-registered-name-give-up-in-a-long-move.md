# N107. Messages and monitors by a registered name give up in a move that has earned more time

**Found by** a model review of the fix of [N94](N94-a-long-backlog-is-cut-off.md), on three simulated nodes. That fix and the one of [N95](N95-senders-keep-a-busy-process-from-catching-up.md) caused it.

**How it showed.** A kept process with a registered name was drained with two minutes of work, while a message a second was sent by that name. In 12 of 16 runs, some 87 of those expired while the process lived.
Five of the six monitors of the name that were made over a minute into the move fired `NO_CONNECTION`, although the process was in reach.

**Cause.** Such senders got their reprieves for one stop timeout and 5 s from when they were last let in. A move can now take ten stop timeouts, and does not let them in while the process catches up.

**Fix.** They also get reprieves for as long as the shutdown has time left (`Shutdown.hasTime`). None of the 16 runs then had an expiry or a false signal.
Senders by the kept name needed no change, since they are turned away every few seconds, and their wait begins anew each time.

**Test.** `AliasesTest#messagesAndMonitorsOutwaitAMoveThatHasEarnedMoreTime` failed without the fix. `#theyDoNotOutwaitAHandlerThatNeverReturns` checks the bound. The case was not run on real nodes.

**What failed on the way.** Nothing.

**Cost.** A message by a registered name can wait five minutes, and then still come back, since that name ends with the process.

**Review.** The first test failed with the fix taken out. In twelve simulated runs, a message a second was sent by the name for 150 s of such a move, from each of the three nodes. With no fault, and with a reset of the connections, each was handled in order or came back, and a monitor that was made after 150 s fired `MOVED`.
When the process's node was cut off 170 s into the move, that monitor fired within 3.1 s. With more work than ten stop timeouts allow, it fired `KILLED` at that bound, and the messages that had not been let in came back.
