# R10. A child whose starts hang is restarted for ever

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

**How it showed.** With all defaults, such a child was started 8 times in 32 s, and never escalated.

**Cause.** A start times out after 5 s, and the default period is 5 s too. So each restart had just expired when the next was counted.

**Fix.** The time that a failed start took is no part of any period (`RestartBudget.leaveOut`). That holds for a `Supervisor`'s limit, and for a child's own limit under a `DynamicSupervisor`.
A backoff still counts, so a child that is meant to wait for a database still can.

**Test.** `HangingRestartsTest`, and two cases in `TimeOfRestartsTest`.

**What failed on the way.** Nothing. We did not merely renew the last restart when its start fails: a limit of two or more would then still never be reached.

**Cost.** A supervisor whose child fails slowly now gives up where it used to go on. As in OTP, a child that takes a whole period to start *successfully*, and then dies at once, is still restarted for ever.

**Review.** By reading only, and nothing was found.
