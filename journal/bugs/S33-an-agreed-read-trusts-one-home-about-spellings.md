# S33. After a heal, `readAgreed` of an entry lacks what another version has set

**Found by** a model review of shared state, on real nodes.

**How it showed.** A home was cut off while another version set an entry under a record. After the heal, `readAgreed` on that home was empty with `byAllHomes`, 7 to 17 times in each of three runs.

**Cause.** The search for other [spellings](S11-changed-records-as-elements-and-keys.md) asked one home, which may lag.

**Fix.** The search of `readAgreed`, of a remove and of a `set` asks all whom a write observes. `readAgreed` searches after the homes have agreed on its own spelling.
If it finds another, or if the agreement says `byAllHomes` while a home has not answered the search or there are holders, the homes must agree on a scan of the whole collection.

**Test.** `SpellingsTest#anAgreedReadAfterAHealLacksNoWriteOfAnotherVersion`, which was seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** One more round trip. In the cases above the whole collection is read from each home, which fails if that takes over 4 s.
