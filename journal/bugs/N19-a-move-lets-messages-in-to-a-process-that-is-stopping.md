# N19. A move or a stop lets waiting messages in to a process that is already passivating

**Found by** the simulator, while the fixes of names were being made.

**How it showed.** Once the simulator's `node` and `stranded` drew stop hooks of 1 to 2 s, 10 of 200 seeds lost a message by name with no fault and no notice. The one that was traced had this cause.

**Cause.** A process had accepted its passivation and was in its stop hook when a stop came for it. That shutdown made a request of its own, which the process would never come to. When a sender asked it to hurry, it withdrew that request, took
this as proof that the process would go on, and let the waiting messages in.

**Fix.** A shutdown that begins too late to call a passivation off lets nobody in until the process has stayed, or has come to the shutdown's own request. And no request can be withdrawn from a process that is in its stop hook, whatever it stops for. The messages wait for the successor.

**Test.** `MovingWhilePassivatingTest`, and those scenarios.

**What failed on the way.** Nothing.

**Cost.** Such messages wait for the end of the stop hook.

**Review.** By reading, and by fresh seeds of `node`, nothing was found.
