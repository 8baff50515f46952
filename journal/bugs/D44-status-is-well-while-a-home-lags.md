# D44. `status` is well while a home lacks writes, so replacing folders two at a time loses them

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** One of five nodes was paused for 39 s, while 32,200 adds of 8 KB to one of its keys were acknowledged. It then needed 27 s to fetch them, but `status` exited with 0 at once.
The folders of the other four were replaced two at a time, each time after `status` had exited with 0, as the guide allows. 21,760 acknowledged adds were lost.

**Cause.** A home that was only out of reach goes on answering reads, and `status` took every home that does for a current copy.

**Fix.** A home tells of which shards it lacks more than one pull could bring. `status` lists that as a problem and counts those shards as short of copies, and `down` does not take such a home for a current copy.
Before a folder is put back, the guide now also demands that no data is on its way home.

**Test.** `LaggingHomeTest.aHomeSaysThatItLagsUntilItHasAllThatItMissed` and `SurveyAilmentsTest.soIsAHomeThatIsStillFetchingWhatItMissed`. The first fails if the backlog is not noted. The review's story on real nodes now loses nothing.

**What failed on the way.** Nothing.

**Cost.** After a long cut or pause, `status` exits with 3, and a rolling restart waits, until the backlog is fetched. So it may with no fault, for as long as writes saturate one shard: a model review saw that in up to three polls of four. `Vitals` has one more field.
A home knows that it lags only once its first pull is answered, and not of a remainder that fits one answer. For that moment only "Data is on its way home" shows it. The meter `shards_short_of_copies` is unchanged.
