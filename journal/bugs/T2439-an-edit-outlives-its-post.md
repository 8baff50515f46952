# T2439. An edit's notice outlives its post

**Found by** a model's tests of the store and of the chat on real nodes. A post was edited and then expired. Its deletion got 404, and a returning client still got the whole text as `edited`.

**Cause.** The notice has its own copy of the text, and its own age.

**Fix.** The notice also holds its own empty form, as a replacement for offset 0, which no seat of any version applies. The layout is that of 0.1.0, so this waits for no version. `EncodingsTest` does not vouch for that: it takes any change of `Amendment` for a new layout. The grounds are that `Amender` of 0.1.0 applies only offsets above its cut, and one run in which nodes of 0.1.0 read, edited and withdrew such messages. A read that meets it asks whether its post is still kept, and shows the empty form if not. The owner keeps no notice in memory. Exports and erasures still see the text: the one must deliver the edit, and the other must wipe it.

**Test.** `RevisionsTest#anEditEndsWithItsMessage`.

**Cost.** A page with the edit of a post below it takes a second, small read.

**Second fix.** The disks still kept the text until the notice expired. Now a seat notes in a row which post each edit carries. Once its floor or a cut has passed that post, it gives the notice its empty form and wipes the old one, though only after an exporter has had it. A seat that has missed the edit can no longer apply such a notice, so a home that gets one takes over the floor of the seat that it fetches from.

That waits for version 10. Its first form did not, and a model's test of an upgrade on real nodes showed a seat of 0.1.0 taking such a notice for applied. After a raise it showed the earlier text (`FloorsTest#theCopyOfAnExpiredRecordStaysUntilAllSeatsAreUpgraded`, and the case `an-old-seat-undoes-an-edit`).

**Its tests.** `RevisionsTest#andItsTextLeavesTheDisksWithThatOfItsMessage` and `aSeatThatHasMissedSuchAnEditNeverShowsTheEarlierText`.

**Its cost.** A row for each edit, which 0.1.0 passes over. Each edit that outlives its post is wiped as an erasure is. Edits that 0.1.0 has stored have no empty form, and last as long as their notices.
