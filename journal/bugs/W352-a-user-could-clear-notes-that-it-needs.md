# W352. A user could clear notes that it still needs

**Found by** reading. It was never seen, and was in no release.

**Cause.** A user decided to stop in a timer's handler, and cleared its notes in `onIdle` without looking again. If a move interrupts that stop and is called off, `onIdle` runs once more, although a change may have begun meanwhile.

**Fix.** `onIdle` looks for itself whether the user is settled and has rested.

**Test.** `NotesTest#notesAndTheirReminderOutlastAnIdleCallToAUserThatIsNotSettled` calls `onIdle` itself. No test stages the move.
