# Counting a lost node once

**Problem.** Four nodes each supervised 20,000 sessions that were linked to a process on a fifth. The fifth was cut off, each session
died once, and all four healthy nodes failed: `gave up after 10000 restarts in 10000 ms`. That is F1, word for word. Our checks had
missed it because the chat and `bin/verify faults` use monitors, and the one large test of links had no supervisor.

A limit is there to stop loops, but it counted deaths. We needed a rule that tells many deaths of one cause from a loop.

| Rule | Why not, or why |
| --- | --- |
| A higher default | It only moves the edge, and lets real loops run for longer. |
| Never count `NO_CONNECTION` | A child that links to a dead node in `onStart` would loop for ever, against P5. |
| Ask the node whether it has just lost a stream | A chain of links carries a death to nodes that have lost nothing themselves. |
| One restart covers every child that was running when it was spent | It needs no constant, and each child stays within the limit. But 20,000 looping children pay once a round, so under a limit of 10,000 they loop for ever. |
| Share only if the child had run for a second | A supervisor sees a death only when it gets to the signal. In a storm that is seconds later, so a child that died at once seems to have run well. |
| **Count each child's failures in a row** | Chosen. All first failures of a period share one restart, all second ones another, and the rest count in full. A loop costs at most two restarts of each child before the usual limit applies. |

These were reasoned against P5, not raced. The second shared failure is slack for a zone, whose nodes are not all missed in the same instant.
The price is that a link which fails three times, with less than the limit's period in between, still ends a supervisor of very many linked children.

**The reason alone does not say what is a loss.** A node that stops for a deploy ends its processes with `SHUTDOWN`, and a permanent
child that is linked to one is restarted just the same. So a process remembers, in one flag, that the signal which ended it came from
another node or from a process with that flag. A crash that begins on the supervisor's own node counts in full, as in OTP.

At first that flag only decided how a restart was *counted*. An independent check then stopped one node gracefully, and 11,000 transient children on each other node
stayed down without a word: `SHUTDOWN` is orderly, so no restart was due. A kill was healed, and a deploy was not. Now the flag also makes a restart due,
and only links set it, so that an `exit` sent on purpose still stops a child for good.

**Pacing is a window, not a rate.** A rate is too slow for cheap starts, and too fast for starts that all call one server, where the
timeouts would then count as failures. With 512 under way the supervisor goes as fast as starts finish. The price: if each start waits a
second for something, 250,000 take eight minutes. A child that has failed before goes to the front, or a long queue would hide its loop.

**At full size.** Three real nodes, which shared 4 cores with a fourth, each had 250,000 processes linked to one on that fourth. It was killed silently, so it was
missed after 3 s. With all defaults, supervised children were all back 7.5 s after the kill, and kept processes after 5.1 s (one run each, sampled once a second).

**The ordinary supervisor was quadratic** in four places: finding a child by pid, by id, finding those to resume, and searching a
mailbox full of exits at each stop. Rest-for-one still searches past the exits of earlier siblings: 20,000 children took 9 s to come
back on a crowded machine, against 0.2 s for one-for-all. Nobody should have that many children that depend on each other.
