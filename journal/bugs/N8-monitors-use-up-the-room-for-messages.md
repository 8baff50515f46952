# N8. Monitors of a name use up the room for messages

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** With 50,000 monitors waiting for a holder, the first `send` threw "Too many messages are waiting".

**Cause.** The bounds of a lobby counted every parcel.

**Fix.** They count only messages.

**Test.** `ManyMonitorsTest#soDoVeryMany`.

**What failed on the way.** Nothing.

**Cost.** None known.

**Review.** By reading, every way out of a lobby keeps the count of messages right.
