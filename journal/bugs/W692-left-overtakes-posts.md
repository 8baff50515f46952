# W692. `left` overtakes posts

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** One link stalled for 1.2 s. A post was accepted, and the user left on another device. A connected client got `left`, and neither the post nor a gap.

**Cause.** A room that was live was taken to have all its posts.

**Fix.** Every end of a membership has a `Remainder`. The user sends the span along with its list, so a client that has read that far is told `left` at once. Any other gets the rest from the history, and is told after 2 s that the room is late. It gets a lost gap if that read fails while a node is out of reach. A first try gave the gap after 2 s in any case, and so lost posts on nodes that were only busy.

**Test.** `RightsTest`.

**Cost.** With `--keep-posts 0`, and through the server API, a leave also reads the room's head and stores a span. If the room is out of reach, a removal goes on and the user's clients get a gap. So does a user's own leave with `--keep-posts 0`, in the 40 s after a node has fallen silent. Otherwise that is refused, since to go on gave gaps in a rolling restart.
