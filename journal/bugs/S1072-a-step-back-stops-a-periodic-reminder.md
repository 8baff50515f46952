# S1072. A step back stops a periodic reminder

**Found by** a model's test of the core on real nodes (`verify/cases/timers`, `every-after-a-step`).

**How it showed.** After all clocks went back ten minutes, `remindEvery` with 3 s did not come in 20 s to entities that had moved or were passivated.

**Cause.** A later run and the seats went only by the stored time of day.

**Fix.** A reminder is also due once its whole delay or period has passed by the steady clock. A delay is stored as a negative period. Seats index when each began, and time those that seem to have begun in the future (`SetBackDelays`). The entity's node times them too, across passivations. [S672](S672-a-clock-that-is-set-back-delays-a-reminder.md) says what is left.

**Test.** `ReminderStoriesTest#norAreThoseOfAProcessThatDoesNotRun` and `#norIsADelayWhoseProcessHasMoved`.

**Cost.** A second row in the index for each name with a delay or a period. Older data gets it when the reminder is next set or fires.
