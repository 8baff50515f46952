# T32. A reader hears of a cut for only eight topics at a time

**Found by** a model review of the chat, on real nodes.

**How it showed.** With one link cut, a client came back with positions in 60 rooms beyond it. Its `gap`s came eight at a time, every 4.5 s, and its healthy rooms waited in the same line.

**Cause.** Its feeds were well, so only a fetch could tell. A reader has eight open at most, and each made a new relay, which takes 4.5 s to call its owner out of reach.

**Fix.** A topic that has to wait for its turn has its relay attach at once, and stay attached until that turn comes (`Relay.expectFetch`). So the relay knows of a cut as soon as its node does, and answers the fetch at once.

**Test.** `ReaderStoriesTest#aReaderHearsOfAllTopicsBeyondACutWithinFiveSeconds` failed before the first fix, with which the review's story on real nodes passed too. That story was not run again.
`#aCutThatBeginsDuringASlowReplayIsToldForAllTopicsWithinFiveSeconds` was expected to fail until the second. `#theRelaysOfTopicsInLineRetireOnceTheReaderHasLeftThem` shows that no relay stays behind.

**What failed on the way.** To tell the readers as soon as the owner is found to be beyond the cut changed nothing. The search for such a name does not end until the heal.
The first fix only asked for each topic's head. Those relays retired during a slow replay, and a cut that began then was told after about 9 s.

**Cost.** A reader's node is attached to each topic in line, and so is sent its messages, for as long as it waits and up to 4 s more. Healthy topics can still wait 4.5 s for their turn.

**Still open.** `ReaderStoriesTest#aHealthyTopicDoesNotWaitBehindThoseBeyondACut` is marked.
