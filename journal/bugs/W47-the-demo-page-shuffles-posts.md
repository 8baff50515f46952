# W47. In an outage the demo page shuffles its user's posts

**Found by** a model review of the chat, on real nodes.

**How it showed.** Lines that one user wrote during an outage reached the room in another order.

**Cause.** `Link.post` in the page's `link.js` tried each post again on a random timer of its own.

**Fix.** A room's post is sent only when the one before it has its final answer, whichever that is. A post's 20 s of patience run from when it was written, and each is tried at least once. At most 100 posts wait, and a further one is refused as `too_fast`.

**Test.** `DemoTest#aRoomsPostsGoOneAfterAnotherAndOnlySoManyWait`, which failed without the fix. It stages the answers, so it does not depend on the timing of an outage. It has moved with the code, to `clients/javascript/test/client.test.js`.

**What failed on the way.** Nothing.

**Cost.** A post waits for the answer to the one before it. One that the page has given up as unconfirmed may still arrive after a later one.

**Review.** `DemoTest` passed three runs of three on busy cores. By reading, the order that the new case expects depends on no timer. A real outage was not tried again.
