# D3007. A first edit deletes posts that are held for a late archive

**Found by** a model's attempt to break the hold for a late archive, on real nodes. It was never released.

**How it showed.** A room was over its size while its posts were held. One edit of a new post deleted five held ones, and the archive never got them.

**Cause.** A log's first amendment cuts off what readers hide by size. Held posts are hidden, and that cut did not ask about the hold.

**Fix.** It cuts nothing during a hold.

**Test.** `ExportHoldTest#aFirstEditDeletesNothingThatIsHeldBeyondTheSize`, and the case `late-archive-loses-cut-posts`.

**Cost.** After such an edit, readers see what is beyond the size until the hold ends.
