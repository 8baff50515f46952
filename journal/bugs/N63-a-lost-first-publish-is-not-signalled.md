# N63. The loss of a node's first publish to a group is not signalled

**Found by** a model review of the core, by reading, and then shown on simulated nodes.

**How it showed.** A process published a message that a member's node could not read, and then another. If the first had to wait for the members, the member got the second with no signal before it. Neither a link between the two nor the member's monitor of the publisher fired, while a bystander's monitor of the member did.

**Cause.** A worker sends such a publish, and its frame named no sender, as if a plain thread had sent it.

**Fix.** `DeferredSend` notes the publisher's number, and the frame bears that.

**Test.** `LostFirstPublishTest`, in which three cases failed without the fix. The fourth shows that a later publish is signalled in the same way.

**What failed on the way.** Nothing.

**Cost.** Like any message, a first publish that takes over 2 s to decode is now dropped, with a signal, if the news of its publisher's death waits behind it. A model review saw that on real nodes. The wire is unchanged.
