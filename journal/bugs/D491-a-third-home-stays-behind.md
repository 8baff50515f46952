# D491. In a cluster of three, a log's third home stays behind

**Found by** [the last check](../the-last-check.md), in 1 of 2,200 seeds: `bin/verify sim --scenario records --seed 63000728` at `3c65ac10`.

**How it showed.** 100 s after the last fault, one log was whole on only two of its three homes. Nothing was lost, and every log could be read.

**Cause.** Not traced. A home of three that misses a post gets it with the next post, or with a sweep. The scenario posts once more at the end, and some seats declined requests just then. So that post may have missed a home too, and the scenario may demand too much.

**Open.** No test is marked.
