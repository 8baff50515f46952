# W870. `NotesTest` allows no slow leave while it fills the notes

**Found by** a run of all tests on a busy machine.

**How it showed.** One of the 2,000 leaves that prepare two tests was `unconfirmed` instead of `done`. It repeated at the first try on two cores that ran other tests too, in the first batch of a cold JVM.

**Cause.** The test demanded that each batch of 100 leaves ends within a change's 3 s. Nothing promises that, and `unconfirmed` is the right answer after that time.

**Fix.** `Person.insist` sends a change again if it has used up its 3 s, as a client would. Each must still end with `done`, and any other answer that comes sooner fails the test. The joins with which all tests of the chat begin, and two single leaves, did the same until a review found that looser with no cause. They are now sent only once, as before.

**Test.** `NotesTest`.

**Cost.** None.
