# S1282. One slow home holds up the reads from all others, and has them asked again

**Found by** [thirty machines](../slowness-makes-no-work.md), where 131,000 reads waited.

**Cause.** All reads that are not live shared one window of 512, in which those of the slowest peer stayed longest. And an agreed read asked each home that had answered again every 200 ms, for as long as it waited for another.

**Fix.** Each peer has a window of 512, within 1,536 for all. A read that finds one full steps aside, and gives up its place at a peer as that answers. Homes that agree are asked again only while a repair may change them.

**Test.** `SlowPeerReadsTest`. Its crowd of reads from a healthy home was not done without the fix.

**Cost.** Three times as many such reads may be in flight in a large cluster. That was not measured.
