# W2498. A post that passes a check of over 5 s is dropped in silence

**Found by** a model's test of webhooks on real nodes. Once a room had been in use for 140 s, about 40% of the posts with a check of 9 s never appeared.

**Cause.** The room published with the first ticket, which was as old as the check. A topic refuses a keyed ticket of over 5 s once it has forgotten any key, and that refusal went to a ticket that had expired.

**Fix.** The room knew that the key was new when the post came, and keys last for 40 s at least. So `Publisher.afterHolding` takes a wait of up to 40 s off the ticket's age.

**Test.** `HeldRequestTest`.

**Cost.** None.
