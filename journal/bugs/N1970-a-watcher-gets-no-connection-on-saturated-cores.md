# N1970. A watcher gets `NO_CONNECTION` on saturated cores (open)

**Found by** the outside checker, in [a model's attack](../attacking-volumes-and-erasure.md) with seed 1948.

**How it showed.** Three of 350 senders ended while their sends by name waited for 2.8 to 4 s. Their remote watchers were told in time, but got `NO_CONNECTION`, though no stream had ended.

**Cause.** By reading, it is the stand-in of [N412](N412-a-cut-after-last-sends-makes-a-signal-late.md). That fires earlier by the stream's lag, which is large on a starved node.

**Why it is open.** It has not been reproduced. A later stand-in would miss the 5 s in a cut.

**Test.** None.
