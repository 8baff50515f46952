# W9. A client that was away when its user left a room is never told `left`

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** A phone was offline while its user left a room. It came back with that room's position, and heard nothing of the room, so it had to keep the position for ever.

**Cause.** A session told `left` only for rooms that it had read itself.

**Fix.** A session keeps the rooms that were brought and that `signed_in` omits (`Omitted`). It tells `left` for each once all homes agree that it is gone, and until then reads again, at intervals of up to 10 s.
Telling it at once would make posts come twice after a partition.

**Test.** `MembershipRulesTest#aClientThatWasAwayWhenItsUserLeftIsToldSoOrGetsWhatItMissed`.

**What failed on the way.** Nothing.

**Cost.** One more agreed read for a sign-in that brings such a position; not measured. While a home is out of reach, the `left` waits. Clients now get `left` for a room that `signed_in` has not listed.

**Review.** By reading, a room that the user joins meanwhile is forgotten before its read can tell `left`, and the gateway drops the position at `left`. An outside checker with five real nodes under faults found every `left` true.
