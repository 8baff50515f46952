# T8. During a copy, one reader of old messages blocked its node's fetches

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** After the move of an 80 MB log, a subscriber that lacked one message had no event for 10 s, and `head()` failed.

**Cause.** A relay has one fetch open, and the owner held it until its first message had been copied.

**Fix.** The owner holds no fetch for a copy. It answers `NotYet`, and the relay serves the others and asks again after 20 ms. Who has waited for 2 s is suspended.

**Test.** `MovingALongLogTest`.

**What failed on the way.** Nothing.

**Cost.** A new message between nodes, sent up to 50 times a second for each waiting position during a copy.

**Review.** By reading; nothing was found.
