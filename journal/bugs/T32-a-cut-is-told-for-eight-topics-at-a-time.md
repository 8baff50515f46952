# T32. A reader hears of a cut for only eight topics at a time

**Found by** a model review of the chat, on real nodes.

**How it showed.** With one link cut, a client came back with positions in 60 rooms beyond it. Its `gap`s came eight at a time, every 4.5 s, and its healthy rooms waited in the same line.

**Cause.** Its feeds were well, so only a fetch could tell. A reader has eight open at most, and each made a new relay, which takes 4.5 s to call its owner out of reach.

**Fix.** A topic that has to wait for its turn has its relay attach at once, and stay attached until that turn comes (`Relay.expectFetch`). So the relay knows of a cut as soon as its node does, and answers the fetch at once.

**Test.** `ReaderStoriesTest#aReaderHearsOfAllTopicsBeyondACutWithinFiveSeconds` failed before the first fix, with which the review's story on real nodes passed too. That story was not run again.
`#aCutThatBeginsDuringASlowReplayIsToldForAllTopicsWithinFiveSeconds` was expected to fail until the second. `#theRelaysOfTopicsInLineRetireOnceTheReaderHasLeftThem` shows that no relay stays behind.

**What failed on the way.** To tell the readers as soon as the owner is found to be beyond the cut changed nothing. The search for such a name does not end until the heal.
The first fix only asked for each topic's head. Those relays retired during a slow replay, and a cut that began then was told after about 9 s.

**Cost.** A reader's node is attached to each topic in line, and so is sent its messages, for as long as it waits and up to 4 s more.

**Third fix.** Healthy topics still waited 4.5 s for a place. If a reader with topics in line gets no page at all for 400 ms, its open fetches now give up their places. So each eight topics beyond a cut cost the others 400 ms. `ReaderStoriesTest#aHealthyTopicDoesNotWaitBehindThoseBeyondACut` was marked until then.

That costs a reader with a line one message to itself every 400 ms, and more open fetches while all owners are slow. To let only topics with an attached relay pass would open fewer, but a relay cannot tell of a cut that begins later.
