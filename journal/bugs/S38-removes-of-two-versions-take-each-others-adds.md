# S38. Two versions that remove and add at once remove each other's add

**Found by** a model review of shared state, on real nodes.

**How it showed.** Two versions each removed a record and, without waiting, added it again. All was acknowledged, and the set was empty in 80 to 96 of 100 tries.

**Cause.** The other [spellings](S11-changed-records-as-elements-and-keys.md) were removed by further writes, which ran behind the node's own next add.

**Fix.** That of [S32](S32-a-remove-in-onstop-ends-unknown.md): a remove is one write, and has one turn.

**Test.** `SpellingsTest#twoVersionsThatRemoveAndAddAtOnceKeepTheElement`, which was seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** That of S32.
