# N15. The `Colocator` starts processes that were stopped, and one bad id ends it

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** A process ran again on the inviting node after its `stop()` had been confirmed. After `invite("")` no invitation was acted on.

**Cause.** The question was asked by name, which starts a process. An exception in a round ended the process of the rounds.

**Fix.** The process is looked up and asked by its pid, also in `moveHere`. One that has ended meanwhile counts as a no. `invite` refuses a bad id, and a test for overload that throws counts as busy.

**Test.** `InvitationsTest`.

**What failed on the way.** Nothing.

**Cost.** One look-up more for each move. Not measured.

**Review.** By reading, nothing was found.

**Since then** [forwarders](../signing-in-without-a-name.md) run beside their sessions, and this code has gone with its test.
