# R13. During a recovery, one crash can end a supervisor

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

**How it showed.** A child crashed once in a handler of recovery, and its supervisor gave up with `TIMEOUT`.

**Cause.** The restart inherited the class of the crash. The new child waited behind all recovery, and its start timed out, which was a second failure.

**Fix.** Whatever a supervisor gives a timeout of its own accord is live work: a `Supervisor`'s starts and stops, and a `DynamicSupervisor`'s restarts and the stop of one child. A sibling could otherwise have been killed before it heard that it should stop.
The first start of a dynamic child keeps the class of whoever asked, who also gets its failure.

**Test.** `RestartDuringARecoveryTest`, and two cases in `TimeOfRestartsTest`. The restarts of a `DynamicSupervisor` have no test of their own: most were live already, since a timer sets them off.

**What failed on the way.** Nothing.

**Cost.** These starts compete with live work. They are paced as before. Not measured.

**Review.** By reading only, and nothing was found.
