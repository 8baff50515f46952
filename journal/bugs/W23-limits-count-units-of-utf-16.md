# W23. The limits on names and texts count units of UTF-16

**Found by** a model review of the chat, on real nodes.

**How it showed.** 2,001 emoji were refused as over 4,000 characters, and a name of 33 as over 64.

**Cause.** The limits were compared with `String.length()`.

**Fix.** They count code points.

**Test.** `UnicodeTest#aCharacterThatTakesTwoUnitsOfUtf16CountsOnce` failed before.

**What failed on the way.** Nothing.

**Cost.** A name can take 256 bytes instead of 192, and a text 16,000 instead of 12,000. The limit of 16 KiB on a message still holds for all its fields together.
