# W2593. A retried edit is checked again, and can be refused although it stands

**Found by** a model's test of the chat beside a backend, on real nodes.

**How it shows.** An edit gets 200, and is repeated with its key on another node. A backend that refuses repeated texts makes the retry get 403.

**Cause.** `Corrections` asks the hooks before the room has looked for the key.

**Why it is open.** No fix has been tried. The room should look for the key first, as it does for a post.

**Test.** `OpenBugsTest#aRetriedEditIsNotCheckedAgain` is marked. It runs the case `open/edit-is-checked-again` on real nodes.
