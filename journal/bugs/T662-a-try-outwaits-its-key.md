# T662. A try waits in a mailbox until its key is forgotten

**Found by** a model's test of the chat.

**How it showed.** `mayPost` took 3 s for 100 s. Half of 30 posts were stored twice, though all tries were sent within 20 s.

**Cause.** Nothing knew a try's age. It was judged by the keys that were left when its turn came.

**Fix.** A ticket has the time of its `submit`, and `PeerClocks` bounds its age on any node. One that is over 5 s old is refused if the topic has forgotten a key since. See [keys that last](../keys-that-last.md).

**Test.** `RetryKeysTest#aTryThatHasOutwaitedItsKeyIsNotPublished`.

**Cost.** A ticket takes up to 10 more bytes, and each link carries one small message every 20 s. In a busy topic, an entity that holds a keyed request for over 5 s cannot publish it.
