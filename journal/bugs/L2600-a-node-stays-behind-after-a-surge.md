# L2600. A node never catches up after a surge

**Found by** a model's test of the chat's limits on real nodes.

**How it shows.** A node carries 80,000 deliveries a second on 1.3 of its 2 cores. After a surge of 15 s the load is as before, but it delivers only 45,000 to 65,000, and its clients' lag still grows 45 s later.

**Cause.** A replayed post costs about three times a live one, since its frame is encoded anew for each reader. Neither a room's pace nor the door waits for readers that lag.

**Fix.** A replay is written 16 KiB at a time, and its texts are copied in runs. A busy room slows down while most of its readers are on a lapsed node. A node that stays behind refuses sign-ins, and sheds clients to nodes that grant room. See [the design](../shedding-clients.md).

**Test.** `ReliefTest`, `SheddingTest` and `BusyTopicTest#soItIsWhileMostReadersHaveOldMail`. The cases are `lateness/stays-behind` and `lateness/three-starved`.

**Cost.** A client that is shed signs in again. A session has three bytes more.
