# R15. A root that finishes its job quickly is reported as failed

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

**How it showed.** `onFailure` ran with `NO_PROCESS` for 227 of 500 roots that had ended with `SHUTDOWN`.

**Cause.** `startRoot` began to watch the root only after its start had returned.

**Fix.** A root of either type watches itself as the first step of its start. The outcome goes to `onFailure` only if the start has succeeded.

**Test.** `RootThatFinishesTest`.

**What failed on the way.** Nothing.

**Cost.** None.

**Review.** By reading only, and nothing was found.
