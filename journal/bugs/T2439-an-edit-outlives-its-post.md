# T2439. An edit's notice outlives its post

**Found by** a model's tests of the store and of the chat on real nodes. A post was edited and then expired. Its deletion got 404, and a returning client still got the whole text as `edited`.

**Cause.** The notice has its own copy of the text, and its own age.

**Fix.** The notice also holds its own empty form, as a replacement for offset 0, which no seat of any version applies. The layout is that of 0.1.0, so this waits for no version. `EncodingsTest` does not vouch for that: it takes any change of `Amendment` for a new layout, and the constant stands in `CarriedCopies`. The grounds are that `Amender` of 0.1.0 applies only offsets above its cut, and one run in which nodes of 0.1.0 read, edited and withdrew such messages. A read that meets it asks whether its post is still kept, and shows the empty form if not. The owner keeps no notice in memory. Exports and erasures still see the text: the one must deliver the edit, and the other must wipe it.

**Test.** `RevisionsTest#anEditEndsWithItsMessageButCanStillBeWiped`.

**Cost.** A page with the edit of a post below it takes a second, small read.

**What remains.** The disks keep the text until the notice expires or is withdrawn. Edits that 0.1.0 has stored have no empty form, and last as before.

**Still open.** `RevisionsTest#andItsTextLeavesTheDisksWithThatOfItsMessage` is marked.
