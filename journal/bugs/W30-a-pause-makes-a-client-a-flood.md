# W30. A node's pause makes a client that keeps to its rate a flood

**Found by** a model review of the chat, on real nodes.

**How it showed.** A client sent 32 of its 50 frames a second while its node was stopped for 15 s. It then got `too_fast`, and was closed with 4003.

**Cause.** Frames are charged when they are read, and a client could save up for only 4 s.

**Fix.** Each event loop notices when it has stood still for a second or more. For the next 10 s its clients may have saved up for so much longer.

**Test.** `PausedGatewayTest` failed before.

**What failed on the way.** Nothing.

**Cost.** After a pause a node takes in all that its clients were allowed to send meanwhile. A stall of the client's network still counts against it: the node sees the same as when a client sends it all at once.
