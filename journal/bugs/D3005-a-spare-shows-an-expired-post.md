# D3005. A spare shows an expired post, and history calls the rest lost

**Found by** a model's test of restarts on real nodes. It is in 0.1.0, and hiding had made it frequent.

**How it showed.** A room kept 64 kB, and got a post while one node restarted. Once that post was beyond the size, history came one post a page, and ended with that post and `lost`.

**Cause.** The spare that had stood in kept the post in its head. It judged the size by that old head, and a reader believes any seat that shows a block.

**Fix.** A seat hides by the reader's head alone, and takes what it lacks for hidden. A reader passes over what lies below the floors of two seats, since one may be from 0.1.0, which deleted alone. And history asks about a hole before it says `lost`: if that has expired, so has all before it. The scenario `restored-expiry` found that last case, at seed 14.

**Test.** `RevisionsTest#aSpareShowsNoMessageThatIsBeyondTheSize`, and the case `spare-shows-an-expired-post`. Both scenarios of expiry now demand that no page says `lost`.

**Cost.** One more small read for a page that ends before a hole. After a raise, a post that only one seat still has no longer comes back.
