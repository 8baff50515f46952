# S1071. A step ahead leaves a reminder unfired

**Found by** a model's test of the core on real nodes (`verify/cases/timers`, `late-after-a-step`).

**How it showed.** Entities moved to a node whose clock was ten minutes slow, and was then put right. None of 20 reminders had come 15 s after its time.

**Cause.** The time of day became one steady timer, and nothing looked again.

**Fix.** A node looks for a step ahead twice a second (`ReminderClock`), and has its running entities set their timers anew. In the run that set it, a delay still takes its whole time.

**Test.** `ReminderStoriesTest#oneThatWasLoadedUnderASlowClockIsNeitherLateNorEarlyOnceThatIsRight`.

**Cost.** An entry in a map for each running entity with reminders.
