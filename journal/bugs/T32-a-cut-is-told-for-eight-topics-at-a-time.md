# T32. A reader hears of a cut for only eight topics at a time

**Found by** a tester of the chat, on real nodes.

**How it showed.** With one link cut, a client came back with positions in 60 rooms beyond it. Its `gap`s came eight at a time, every 4.5 s, and its healthy rooms waited in the same line.

**Cause.** Its feeds were well, so only a fetch could tell. A reader has eight open at most, and each made a new relay, which takes 4.5 s to call its owner out of reach.

**Fix.** A topic that has to wait for its turn asks for its head at once. Its relay then begins to attach, and can answer the fetch as soon as that comes.
Those relays retire during a slow replay. So when a fetch is delayed while a node is out of reach, all topics in line ask again, once in 5 s at most.

**Test.** `ReaderStoriesTest#aReaderHearsOfAllTopicsBeyondACutWithinFiveSeconds` failed before. The tester's story on real nodes now passes.
In `#aCutThatBeginsDuringASlowReplayIsToldForAllTopicsWithinTenSeconds`, 16 of 52 topics were told before the second part, and now all are.

**What failed on the way.** To tell the readers as soon as the owner is found to be beyond the cut changed nothing. The search for such a name does not end until the heal.

**Cost.** One more request for each topic that has to wait, and its node is attached to it for about 2 s. Healthy topics can still wait 4.5 s for their turn.

**What is left.** If the cut begins during a slow replay, the topics in line are told about 9 s after the reader's next fetch, and not within 5 s. None of them has been told that it is live.
`ReaderStoriesTest#andWithinFive` is expected to fail. The cure would be to keep a relay attached for each topic in line, and let it tell the reader. That was not built.
