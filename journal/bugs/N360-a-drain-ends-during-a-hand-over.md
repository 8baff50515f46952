# N360. A drain ends while an heir still waits for its word

**Found by** the simulator's `durable-topics`, after other changes had shifted its seeds: a subscriber was suspended without a fault.

**How it showed.** A room was moved by `moveTo` just as its node drained. The drain completed and the node stopped. The successor died with its mail, which was signalled, and the name stayed reserved for 3 s.

**Cause.** A drain waited for its own moves and for the last name to go. In any other hand-over, the name goes one round trip before the heir is told that it is reserved. A node that is closed did wait for that, so only one that is stopped by other means was affected.

**Fix.** A drain waits for all hand-overs of its node.

**Test.** `SuccessorTest#aDrainOutlastsTheHandOverOfAnEarlierMove`.
