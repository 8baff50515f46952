# T2092. A full owner is sent all that it refuses

**Found by** reading, after a starved survivor on [thirty machines](../thirty-machines-with-volumes.md) had fallen so far behind that its streams ended. Its network's loop was decoding requests.

**Cause.** Only the owner knew that it was full. Each further request was encoded, sent, decoded, woke its room and was answered, on the node that had the least time for that. A refusal also freed its ticket at once, so the gateway's door saw nothing.

**Fix.** A refusal says whether the owner is full as a whole. A gateway then sends it eleven requests for ten answers, and refuses the rest itself (`FullNodes`). If most nodes are full, the door does that.

**Test.** `SlowStoreTest#mostOfWhatAFullOwnerWouldRefuseIsNotSentThere`. It failed without the fix, and again after a change to the store, while a node counted as full for only half a second. That is about as long as a slow store takes over a batch.

| Of 10,000 requests, with three or four seeds | Accepted | Refused at the owners | Slowest, s |
| --- | --- | --- | --- |
| Without the fix | 4,507 to 5,151 | 4,849 to 5,493 | 1.4 to 1.6 |
| Full for 0.5 s | 4,530 to 4,912 | 1,136 to 1,693 | 1.2 to 1.4 |
| Full for 1 s | 5,434 to 6,245 | 270 to 971 | 1.5 to 2.0 |
| **That, and an owner's window of 0.4 s in place of 0.5** | 4,972 to 6,085 | 395 to 1,333 | 1.4 to 1.7 |
| A window of 0.3 s | 4,347 to 6,120 | 377 to 1,384 | 1.2 to 1.6 |

`SlowStoreTest` allows the slowest 1.5 s. Its own seed meets that, and the three others would not.

**It failed once more,** by 1%, after changes that only shifted the simulation's times. Four seeds gave 591 to 2,051 refusals at the owners on three builds. A node stopped counting as full when it had been spared so well that it refused nothing for a second, and was then sent everything. Now it stays full for as long as it answers while requests are kept from it. Six seeds give 0 to 81 refusals, and 4,191 to 4,741 accepted against 4,317 to 4,654 before. A gateway's credit grows by a tenth with each round trip, so an owner that has recovered may be spared a little longer. No flood on real nodes has been run with that.
