# T17. A planned move gives a gap if the name's group gains a seat while the heir is a second behind

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** A topic moved while its group gained a seat and the heir was cut off from two seats for 1.2 s. Its subscriber got `Gap NEW_EPOCH`.

**Cause.** A claim that lacked signatures did not wait for a seat that had been silent for a second, although its lease ran. It won with no previous holder.

**Fix.** Such a claim waits for every seat whose lease has not run out or is still being opened, for up to 2.5 s. The old holder waits by the same rule for the grants that it signs before it moves.

**Test.** `MoveDuringAChangeOfSeatsTest`, with seats that are one and two seconds late.

**What failed on the way.** Nothing.

**Cost.** A claim that has some signatures but too few, as when a seat has just died, can take 2.5 s and no longer 1.25 s. Not measured.

**Review.** By reading, the longer wait is bounded by a lease, and nothing was found.
