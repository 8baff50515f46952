# N20. A holder that is behind loses the messages of a new sender

**Found by** a model review of the first fixes of names.

**How it showed.** The fix of [N4](N4-a-backlog-overflows-the-successor.md) brought it in. A holder had 650 messages in a mailbox for 1,000, and worked steadily. Another node sent it 200 by name, with no move and no fault, and 116 were dropped with `NO_CONNECTION`.

**Cause.** A mailbox reports no room from its high mark on, which is half its bound. After 10 s without room the lobby let its messages expire, although they would have fitted.

**Fix.** No message expires while it waits for the room of a holder that lives and is in reach. After 30 s without any room the `Ration` is lifted, and the messages go to the mailbox, as they would have if the holder had been cached.

**Test.** `WaitingForRoomTest#aHolderThatIsBehindLosesNothingFromANewSender` and `#norDoesOneThatIsStuckForMinutes`.

**What failed on the way.** Nothing.

**Cost.** A holder that has had no room for 30 s can die of the backlog, as of any other sends. A process whose last sends wait for such a holder stays down for that long, unless somebody waits for it. Not measured.
