# R2121. A stalled node sends its clients to nodes that are full

**Found by** reading `Health` after the tenth run on thirty machines, where the survivors of a zone had no idle core.

**Cause.** A node that had yielded went on to rest without asking again. Its half a million sign-ins would then have gone to nodes that were behind themselves.

**Fix.** Each grant says whether its sender is full: its work waits 50 ms, or it has under 15% of its cores idle. A stalled node rests only once most others are not.

**Test.** `HealthTest#oneThatStallsKeepsItsClientsUntilMostOthersHaveRoom`, which fails without it.
