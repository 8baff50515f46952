# W871. `OrderOfAnswersTest` awaits the effect of a refused join

**Found by** a run of all tests on a busy machine.

**How it showed.** The test waited 30 s in vain. On one core with eight busy loops it did so again, and the client had been told `refused` and `left`.

**Cause.** The test's join waits behind a backlog on purpose. If that outlasts its 3 s, the join is rightly refused. The test allowed that answer, and then waited for the room all the same. Its 8,000 posts also took 13 s there, and a session that is stalled for 10 s may be ended.

**Fix.** A join that has used up its 3 s is sent again. The room must be live as soon as one is `done`, and not just some time later. The same posts are sent twenty at a time.

**Test.** `OrderOfAnswersTest`. Whether it meets [W20](W20-done-overtakes-an-older-left.md) depends on the machine's speed, so `AudienceTest#anAnswerWaitsBehindWhatIsHeldBack` checks that without a clock.

**Cost.** None.
