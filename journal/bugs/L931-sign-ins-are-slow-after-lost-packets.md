# L931. Sign-ins are slow long after packets were lost

**Found by** the audit, in both runs of the first `workloads/small/sick-machine.json` ([sick machines](../sick-machines.md#runs)). `01a136b7` then cut that file's load to a quarter, and it passed.

**How it showed.** Six nodes of one core each had 5,000 users and 8,000 messages a second. Two sign-ins took over 5 s, although they began 11 to 14 s after a loss of 30% of one node's packets had ended. Nothing was lost or repeated.

**Cause.** Not traced. The load half filled the cores in calm, so it may be [O4](O4-deadlines-are-missed-on-saturated-cores.md).

**Fix.** None yet.

**Test.** None is marked, since the cause is not known, and a test that staged a slow sign-in would show only its own staging. One later run of that load did not show it: no sign-in that began in the 30 s after the loss took over 2 s. Its only violation was [W855](W855-saturated-cores-leave-little-margin.md). To try again, run `bin/tidewire bench` with that file as it was before `01a136b7`.

**Cost.** None.
