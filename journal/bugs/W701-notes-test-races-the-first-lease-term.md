# W701. `NotesTest` races the first term of the leases

**Found by** a run of all tests on a busy machine.

**How it showed.** A leave was `unconfirmed` instead of `done`.

**Cause.** The test's view has members that never answer. A node that has just started must assume that they hold leases from its last run, so it confirms no leave for 3.06 s. The test's first leaves began 0.28 s after the start, had 3 s, and were done at 3.11 s.

**Fix.** The test waits for the end of that term before its first leave. Its assertions are the same.

**Test.** `NotesTest`.

**Cost.** None.
