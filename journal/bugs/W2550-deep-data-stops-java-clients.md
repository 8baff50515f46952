# W2550. Deep data stops every Java client of its room

**Found by** models' tests of the clients on real nodes, at `ae0fa7da`.

**How it showed.** One member posted 600 bytes of `data`, nested 300 deep. The room's Java clients got no later post and no gap, and reconnected five times a second.

**Cause.** The server takes 500 levels, and Gson stops at 255. The client took that for a damaged frame, and the next connection replayed it.

**Fix.** `Message.parse` has no limit of its own. Gson builds the tree without recursion, and the server bounds the depth. Refusing deep data on the server lost: it does nothing for stored posts, and breaks senders.

The new tests found two more faults of the family. Gson 2.13 read a whole number whose first digits are a multiple of 2^64, such as 10^70, as a string, so the client now has 2.15. And the JavaScript client threw at a frame that it could not read, and then went on past it without a gap. It now ends the connection, as the Java client does.

**Test.** Both clients run "any data that the server takes arrives, in every message that carries it", with extremes and seeded random values, and "a frame that cannot be read ends the connection". `RealServersTest#theLargestDataThatTheServerTakesComesInEveryMessage` has the server's own output.
