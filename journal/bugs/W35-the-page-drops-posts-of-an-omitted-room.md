# W35. The demo's page drops the posts of a room that `signed_in` omitted

**Found by** a model review, by reading, and then proven by a test.

**How it showed.** `signed_in` omitted a room, as it may during a partition. The page forgot all that it had shown of it. When the room came back, the page showed neither its missed posts nor a gap, but kept their positions, so they never came again.
The same happened to posts that were replayed for a room that the user had joined on another device.

**Cause.** The page took an omission for a leave, and made a room only at its `live`, which comes after the replay.

**Fix.** It keeps a room in which it has a position until its `left`, as the protocol says, and makes a room at its first `post` or `gap` too.

**Test.** `DemoTest#aRoomThatSignedInOmitsKeepsItsPostsAndShowsThoseThatAreReplayed` failed without the fix. It stages the notices in a real browser, and cuts no network.

**What failed on the way.** Nothing.

**Cost.** A room that the user has left elsewhere stays in the list, as out of reach, until its `left` comes.
