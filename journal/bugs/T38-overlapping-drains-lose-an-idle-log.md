# T38. Two overlapping drains lose the log of an idle topic

**Found by** sending SIGTERM to two of five real nodes, 0.15 s apart.

**How it showed.** 14 of 4,362 topics whose entities were passivated lost their accepted posts, and a returning subscriber got `Gap[NEW_EPOCH]`. No topic with a running entity did.
The first drain took 10.6 s, and reported success. That broke TOP-4 and TOP-5.

**Cause.** A drain gives up a name, and summons its heir once. An heir that has just begun to drain, or has died, does not claim it. The wardens then revive a running process, but leave a dormant name
until the cluster is calm, which it is not once the heir has exited. So nobody asked for the sealed log before it expired.

**Fix.** The draining node watched each name on its way already, and gave up when the heir no longer hosted. Now `Rebalancer.escort` goes on, and summons another host whenever the name is vacant and its heir is lost.

**Test.** The three stories of `LostHeirTest` failed without the fix: the heir drains, is killed, or falls silent. With the fix, the review's run lost none of 14,056 topics, and no drain took over 2.6 s; but only some runs hit the moment. A second lost none of 20,469, and two of its six drains took about 7 s.
A sweep in the simulator over the moment of the heir's drain or pause lost nothing either.

**What still gives a gap.** An heir that is killed after it has claimed the name may have owned the topic, so the next owner begins a new epoch, as after the loss of any owner. That hit one topic in a sweep of 14 kills.
So does the loss of a majority of the name's seats, as when three nodes are down at once.

**What failed on the way.** Nothing.

**Cost.** A drain whose heir is lost waits for up to 5 s for the names that were on their way to it. No format has changed.
