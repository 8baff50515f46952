# C1136. An upgrade moves every key that holds an empty coded value

**Found by** a model's test of the upgrade from `3cbd999b` on real nodes. The fixes of C728 to C735 caused it.

**How it showed.** A set held a default protobuf message, or a record with an empty `ByteString`. After the upgrade its pages threw, and a subscription to such an entry ended at once. Nothing was lost.

**Cause.** Only Kotlin's classes still spelled out their empty fields. The one field of a class with a codec had done so too, so its keys had other bytes now.

**Fix.** Whatever is no record spells them out, as it did.

**Test.** `CodedTypesTest#anEmptyOneIsTheKeyThatItWasInFormatSeven`, with bytes that `3cbd999b` made, failed without the fix. On real nodes, the case `upgrades/upgrade-moves-empty-keys`.

**Cost.** None. Keys with a protobuf enum have moved on purpose (C736), and the changelog now says that this ends their entries' subscriptions too.
