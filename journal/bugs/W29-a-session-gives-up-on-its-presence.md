# W29. A client that signs in during a long outage of writes stays offline

**Found by** a model review of the chat, on real nodes.

**How it showed.** One of three nodes was down for 5.5 minutes. Clients that had signed in at the start of that were still shown with `sessions: 0` after it was back.

**Cause.** A session tried to store its presence for 5 minutes, and ignored the outcome.

**Fix.** It begins again after a failure, for as long as it lives (`Attendance`).

**Test.** `AttendanceTest` failed before. The review's story was not run again.

**What failed on the way.** Nothing.

**Cost.** One more callback for each sign-in. Speed was not measured.
