# S672. A clock that is set back delays a reminder

**Found by** a model's review of the code, and then on real nodes.

**How it showed.** `remind` was called with 5 s while the clock was an hour ahead. The clock was corrected, and the reminder waited for the hour.

**Cause.** A delay is stored as a time of day, and the timer yielded to that.

**Fix.** In the run that set it, a delay or a period goes by its timer once the time of day lags by more than a second and 2%. `remindAt` still waits for its time. [S1072](S1072-a-step-back-stops-a-periodic-reminder.md) extends that to later runs.

**Open.** They cannot know how much of the delay had passed, so they wait for all of it. For an entity that does not run, a seat does so first, and then each node that starts it. The reminder is so late by a few delays, or by the step if that is less. Storing a corrected time was rejected: if the clock that went back is the wrong one, as after a boot, every delay would end early once it is put right.

**Test.** `ReminderStoriesTest#aDelayIsNotLengthenedByAClockThatIsSetBackButATimeOfDayIs`, and the marked `#andThoseComeOnTime`.

**Cost.** None.
