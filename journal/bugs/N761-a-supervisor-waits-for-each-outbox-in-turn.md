# N761. Beside a cut, a supervisor waits 3.5 s for each child in turn

**Found by** a model's attempt to break the fix of [N750](N750-a-stopped-worker-loses-its-sends.md), which caused it.

**How it showed.** Ten workers sent by name on a node that was cut off. A restart of them took 35 s, and on SIGTERM an earlier child's `onStop` never ran.

**Cause.** Each child's signal waits for its outbox, and a `Supervisor` waited for one signal before it stopped the next child.

**Fix.** Children that are dead at once share one wait of 3.5 s. Beyond it the supervisor goes on, and collects their signals at the end.

**Test.** `StoppingBesideOthersTest#aSupervisorDoesNotWaitForTheLastSendsOfEachChildInTurn`.

**Cost.** Such a restart takes up to 7 s, where it took 0.1 s and lost the messages. Children that trap exits still wait in turn, as at `3cbd999b`.
