# R14. A restart that fails in a call to a lost node counts in full

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

**How it showed.** With 20 children that each failed one restart in such a call, a supervisor with a limit of 3 gave up.

**Cause.** Whether a death is a loss was known only of the pid, which a failed start does not give.

**Fix.** The exception of a failed start tells (`CallFailedException.isLoss`), also from another node. A failed call that reaches a handler wrapped by `join` or `get` counts like a bare one.

**Test.** `RestartsAfterALossTest`, and `RemoteChildrenTest#aRemoteStartThatFailsInACallToALostNodeIsALoss`.

**What failed on the way.** Nothing.

**Cost.** The answer to a failed remote start has one more flag. A child *supervisor* that does not start because of a loss below it still counts in full.

**Review.** By reading only, and nothing was found.
