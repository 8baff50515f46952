# N14. A long exit reason of a process that was given up stops its node

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** A process was given up with a reason of a megabyte. A hundred look-ups then made a frame that was too large, which threw on the protocol's thread.

**Cause.** Each answer carried the whole reason.

**Fix.** The ward keeps, and answers with, a reason of the same sort whose texts are cut to 500 characters. The owner's `Escalation` still has the whole reason.

**Test.** `LongReasonTest#soIsOneOfAMegabyte`.

**What failed on the way.** Nothing.

**Cost.** Callers and `status` see only the beginning of a long reason.

**Review.** By reading, every sort of reason is cut, and no surrogate pair is split.
