# L931. Sign-ins are slow long after packets were lost

**Found by** the audit, in both runs of the first `workloads/small/sick-machine.json` ([sick machines](../sick-machines.md#runs)). `01a136b7` then cut that file's load to a quarter, and it passed.

**How it showed.** Six nodes of one core each had 5,000 users and 8,000 messages a second. Two sign-ins took over 5 s, although they began 11 to 14 s after a loss of 30% of one node's packets had ended. Nothing was lost or repeated.

**Cause.** Not traced. The load half filled the cores in calm, so it may be [O4](O4-deadlines-are-missed-on-saturated-cores.md).

**Fix.** None yet.

**Test.** None is marked, since the cause is not known, and a test that staged a slow sign-in would show only its own staging. The file has its first load again, and its audit fails on such a sign-in. Two later runs of that load did not show it. In the first, the only violation was [W855](W855-saturated-cores-leave-little-margin.md). The second, at `6a2201a89` on eight cores, passed.

**Guessed, and not shown.** TCP's timer of retransmission may stay long after a loss. But a stream that hears nothing for 3 s ends, and in the second run the lossy node rested, with no clients, until 20 s after the loss.

**Cost.** None.
