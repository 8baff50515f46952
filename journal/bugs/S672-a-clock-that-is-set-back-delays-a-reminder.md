# S672. A clock that is set back delays a reminder

**Found by** a model's review of the code, and then on real nodes.

**How it showed.** `remind` was called with 5 s while the clock was an hour ahead. The clock was corrected, and the reminder waited for the hour.

**Cause.** A delay is stored as a time of day, and the timer yielded to that.

**Fix.** In the run that set it, a delay or a period goes by its timer once the time of day lags by more than a second and 2%. `remindAt` still waits for its time. [S1072](S1072-a-step-back-stops-a-periodic-reminder.md) extends that to later runs.

**Open.** They cannot know how much of the delay had passed, so they wait for all of it. For an entity that does not run, a seat does so first, and then each node that starts it. The reminder is so late by a few delays, or by the step if that is less. Storing a corrected time was rejected: if the clock that went back is the wrong one, as after a boot, every delay would end early once it is put right.

**Test.** `ReminderStoriesTest#aDelayIsNotLengthenedByAClockThatIsSetBackButATimeOfDayIs`, and the marked `#andThoseComeOnTime`.

**Cost.** None.

**Another way,** worked out and not built. Each node could remember its own clock's step, and reckon a delay that seems to begin in the future by the clock as it was. That is right if all clocks were wrong by the same amount. But if this node's was further ahead than the setter's, the reminder comes early by the difference, which is a wrong answer in place of a delay. Only a seat's steady clock at the commit is sure, and neither the index nor the waking of an entity carries such a time.
