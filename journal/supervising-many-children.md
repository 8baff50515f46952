# Supervising many children

**Problem.** A node holds 250,000 sessions. OTP's supervisor waits for each start, and all children share one restart
limit, so one slow start stalls every login and one bad child can take down the rest.

**Two types, not one with a mode.** The ordered `Supervisor` blocks while a child starts or stops, as OTP's does. That
keeps order trivial and lets a starter be any function, such as one that starts a process on another node. It does not
block during a backoff. The `DynamicSupervisor` never blocks: each child is a small state machine with one deadline.
This split was reasoned, not measured: no non-blocking ordered supervisor was built.

**Cost.** 250,000 children on 2 cores of a busy machine, compact headers, three runs in one JVM:

| | |
| --- | --- |
| heap for a bare process / with a link / supervised | 100 / 153 / 229 bytes, so the supervisor adds 76 |
| after every child has crashed once | 408-412 bytes (about 130 are its history of failures, by the field sizes) |
| start all | 653-1,061 ms |
| all crash at once, until all run again | 1,342-1,821 ms |
| stop all | 246-332 ms |

Keys stay in a `HashMap`, because outsiders may choose them. The index by pid chains the child objects themselves,
which saves a map entry each. A child's history stays until the child ends; that has not been slimmed.

**The primitives lacked one thing.** Supervisors use only the public API, and that showed that a process could not tell
its parent's exit from any other. `Context.parent()` was added, and with it the default of `onExit`.

**A wrong guess.** A root has no parent, so at first it obeyed `SHUTDOWN` from anyone, for plain Java's sake. Reading the
burial's order showed that a monitor set at the last moment can report a child gone before its link does. The child's
late `SHUTDOWN` then comes from a stranger, and would have stopped the root. Now only a parent is obeyed, and a root
is stopped by request.

**Backoff and the limit.** With a backoff, a child can fail for ever without passing the limit. Stopping the limit's
clock during the wait was considered and dropped: it has no meaning for a limit that children share, and it would
forbid the wanted case of waiting for a database. The default for like children makes the period (a minute) far longer
than the waits (under a second together).
