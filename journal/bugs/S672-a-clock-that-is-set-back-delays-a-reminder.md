# S672. A clock that is set back delays a reminder

**Found by** a model's review of the code, and then on real nodes.

**How it showed.** `remind` was called with 5 s while the clock was an hour ahead. The clock was corrected, and the reminder waited for the hour.

**Cause.** A delay is stored as a time of day, and the timer yielded to that.

**Fix.** In the run that set it, a delay or a period goes by its timer once the time of day lags by more than a second and 2%. `remindAt` still waits for its time. **Open:** a later run has only the stored time, and cannot tell it from one of `remindAt`. That needs the delay in the stored reminder, and in the seats' index.

**Test.** `ReminderStoriesTest#aDelayIsNotLengthenedByAClockThatIsSetBackButATimeOfDayIs`, and the marked `#norIsADelayWhoseProcessHasMoved`.

**Cost.** None.
