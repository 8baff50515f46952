# N92. Last sends that are queued in their sender are dropped although their receiver is in reach

**Found by** reading, as what was left of [N72](N72-last-sends-are-dropped-for-a-receiver-in-reach.md). The simulator then showed it.

**How it showed.** A user and its room were moved at once, and the room's stop hook took 9 s or more. The user's stop hook said goodbye by name, and then sent to the room's pid. The goodbye was dropped with no fault.

**Cause.** The send by pid was queued behind the goodbye for as long as the room lived. `LastSends` made way for a successor only if all that waited was in lobbies, and otherwise everything was dropped at the limit.
N72's test of this case passed by mistake. It took the pid from another simulated node, and a send to such a pid is never queued.

**Fix.** If sends are queued at the limit and one of their receivers is in reach, none is dropped. The successor starts, and keeps all their places as for [N44](N44-a-successor-overtakes-a-message-for-a-moving-receiver.md).
A receiver is in reach if its node has granted a reprieve, if it is between two runs, or if it has been found and its messages wait only for older ones. Those for a name out of reach then expire as usual.

**Test.** In `GoodbyeToAMovingRoomTest`, `#alsoIfASendToTheRoomsPidFollowsIt` now takes the pid from the user's node. It failed without the fix, as did the four cases of `#alsoIfThatSendIsStillQueuedAtTheLimit` and `#alsoIfTheRoomsHookCallsTheUser`.
`LastSendsTest#aGoodbyeThatWaitsOnlyForAnEarlierRunsMakesWay` has one that is in no lobby, beside a name that is never found. None of this was run on real nodes.

**What failed on the way.** Nothing. The successor is not kept down until the receiver's hook is over, since that hook may be calling it.

**Cost.** From a second after the death, the receivers of queued last sends are looked up every 20 ms, as those of other last sends are. Such a successor's messages for a name out of reach wait until its predecessor's have expired.

**Review.** On three real nodes, all 24 goodbyes of 12 users were lost without the fix, and all arrived in order with it. In 80 simulated runs with one or two cuts or stalls, no message of a later run overtook one of an earlier run, and none came twice.
But a successor's messages to one name waited for the receiver of another, which is fixed as [N100](N100-a-successor-waits-for-another-receiver.md).
