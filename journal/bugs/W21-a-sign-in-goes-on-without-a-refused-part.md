# W21. A sign-in in parts goes on without a part that was refused

**Found by.** A model review of the chat's fixes, on real nodes.

**How it showed.** The middle one of three parts had a garbled position. The client got `error`, then `signed_in`, and then old posts of that part's other room again.
Also, a member of 1,000 rooms with long, escaped names sent 430 KB of positions, and was closed as a flood each time.

**Cause.** Parts have no answer, so the last is on its way before an `error` can be read. And they were charged like any other message.

**Fix.** A refused message that has `"more":true`, or that is no JSON and follows a part, gets its `error` and then the close 4002. The first MiB of parts with a good token is free.

**Test.** `SignInInPartsTest`. Three of its stories failed before. The fourth shows that parts without end are still a flood.

**What failed on the way.** A first part that is no JSON cannot be told from any other garbage before a sign-in, which gets only an `error`. The protocol now tells a client to close after an `error` to a sign-in in parts.

**Cost.** Such a client has to connect again. A holder of a token may send one more MiB for each connection.
