# T2092. A full owner is sent all that it refuses

**Found by** reading, after a starved survivor on [thirty machines](../thirty-machines-with-volumes.md) had fallen so far behind that its streams ended. Its network's loop was decoding requests.

**Cause.** Only the owner knew that it was full. Each further request was encoded, sent, decoded, woke its room and was answered, on the node that had the least time for that. A refusal also freed its ticket at once, so the gateway's door saw nothing.

**Fix.** A refusal says whether the owner is full as a whole. A gateway then sends it eleven requests for ten answers, and refuses the rest itself (`FullNodes`). If most nodes are full, the door does that.

**Test.** `SlowStoreTest#mostOfWhatAFullOwnerWouldRefuseIsNotSentThere`. Of 10,000 requests the owners refused 5,538 and accepted 4,463 without the fix. With it they refused 770 and accepted 5,440.
