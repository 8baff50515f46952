# C276. Equal protobuf messages are different elements

**Found by** a separate model review of the new codec, before its release.

**How it showed.** A set held a message with a NaN. The removal of an equal one, whose NaN had other bits, was acknowledged and left it there.

**Cause.** Protobuf takes all NaNs for equal, but writes their bits as they are.

**Fix.** If a message's bytes may hold a NaN, it is written again with Java's own in each place. Some other numbers look like one, and then cost a walk and a second writing. That was not timed.

**Test.** `ProtobufTest`.
