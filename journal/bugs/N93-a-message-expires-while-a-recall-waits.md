# N93. A message expires while a recall waits for a slow node

**Mended** by [the design of addressing](../addressing.md). A try that waits for a slow node is called off, so that node delays the move and no sender (`TriesTest#aSlowNodeDelaysTheMoveAndNoOtherSender`, `GoodbyeToAMovingRoomTest#whatFollowsTheGoodbyeArrivesWhileARecallWaits`). The rest of this page tells of the code before that.

**Found by** reading, as what was left of [N82](N82-a-message-behind-last-sends-expires.md). The simulator then showed it.

**How it showed.** A room was moved during a long handler, and a node that sent to it was slow to answer the recall. A user crashed meanwhile, and its next run's join was dropped although the room lived and was in reach.
And a message by a registered name was dropped during an `onIdle` of 50 s, although the kind's stop timeout was 60 s.

**Cause.** The 2 s after which a backlog earns a reprieve did not run while a recall was open. A registered name has had reprieves since [N74](N74-a-move-loses-messages-by-a-registered-name.md), but only for 35 s.

**It is open for kept names: that part of the fix was undone.** With it, `FaultRunTest` found 13 letters whose loss was signalled after up to 15.6 s, where 15 are promised. The letters that followed came back after 14.5 s, which is the usual 10 s and this fix's 4.5. The run was not traced further.
A signalled drop is better than a broken bound. `GoodbyeToAMovingRoomTest#soItDoesIfARecallWaitsForLong` is expected to fail. Of what follows, only the change to `Aliases` remains.

**Fix.** Once senders have waited 2 s for a process that is ending and still lives, `Vigil` grants at least the reprieve that lasts a second, whatever that process waits for. A message gains at most 4.5 s by such reprieves, since a fault may be the cause.
`Aliases` grants its reprieves until 5 s after the stop timeout, if that is later than 35 s.

**Test.** `GoodbyeToAMovingRoomTest#whatFollowsTheGoodbyeArrivesWhileARecallWaits`, of whose four cases three failed without the fix, and `AliasesTest#itDoesSoForAsLongAsTheProcessMayTakeToStop`, which failed too.
`AliasesTest#messagesOfTwoRunsOutwaitALongHandlerInAMove` is N82's case with a registered name, and passed already. None of this was run on real nodes.

**What failed on the way.** At first only the stop timeout bounded that gain, which brought [N23](N23-a-fault-during-a-move-breaks-the-15-s.md) back: behind a node that stalled for 25 s, a message had no fate after 15 s. So a node that stalls for that long still costs the message, and its sender is told.

**Cost.** A small note twice a second to each node with a waiting sender, from 2 s into a slow move. While a slow node holds a recall up, a message is dropped up to 4.5 s later than before. If the holder is lost, it waits a second more at most.

**Review.** In 60 simulated moves, a node stalled for 3 to 28 s and a second one stalled or was cut off. A tracked message had its fate after 14.6 s at most, against 10.0 s without the fix, and 24 arrived, against 17.
A stalled recall was not tried on real nodes.
