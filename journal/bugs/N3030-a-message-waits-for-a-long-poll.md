# N3030. In a move, a message waits over 15 seconds for a long poll (open)

**Found by** a model's check of the verdict on sends by name, in the simulator.

**How it shows.** An entity always has a callback outstanding, and is moved. A message that is sent just after the last try waits for 15 to 18 s, while no handler runs and no monitor fires. It is then handled, once and in order.

**Cause.** The last try comes after 12 to 15 s of the stop timeout's 30. From then on messages wait in the successor, which starts when the old run is cut short. The simulator's check counts that as time in which the application holds mail up, but the promise excuses only handlers and hooks.

**Why it is open.** Both cures were worked out, and neither built. A last try 13 s before the end would keep the promise. But an entity whose callbacks overlap needs the quiet time to finish them, and a kind with a long stop timeout has it for that reason: it would lose callbacks in place of a delay. Firing the monitors after 14 s would report a loss where there is none.

**Test.** `TriesTest#aMessageHasItsFateInTimeBesideALongPoll`, marked.

**Cost.** None.
