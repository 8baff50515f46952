# T2436. An older version erases a message's new fields, or cannot withdraw it

**Found by** a model that followed the manual through a rollback. An edit by the older version dropped a field for good. A message with an unknown constant could not be withdrawn: each try was `Overloaded`, and the topic's export stood still.

**Cause.** The reviser decoded each message that it read, and stored the new form as this version encodes it.

**Fix.** It decodes only an entry's time, key and revision. A replacement carries over what this version does not know, as a save does, or is rejected with the reason.

**Test.** `RevisingAcrossVersionsTest`.

**Cost.** The reviser now reads from the disks also what its owner has in memory.
