# C910. A value that reads differently each time is stored

**Found by** a model's test of applications' types on three real nodes.

**How it showed.** A record's constructor salted and hashed a password. The save was acknowledged, and the next start had the hash of the hash.

**Cause.** `ReadBack` let a value pass if no two copies of it were equal, to spare classes with a codec and no `equals`.

**The first fix** refused such a value if its copy had other bytes. It still passed one that held, anywhere, a class whose codec gives other bytes each time, as by encrypting.

**Fix.** The value is compared part by part: by `equals`, or by its bytes where a class has none. A part with neither an `equals` nor steady bytes cannot be compared, and is refused.

**Test.** `StoredValuesTest#soIsWhatWouldBeReadAsAnotherValueEachTime` and `CodedTypesTest#aCodecWhoseBytesVaryHidesNoOtherPartFromTheReadBack`.

**Cost.** Two more encodings for each stored part that has no `equals`. A class whose codec varies its bytes needs an `equals` to be stored, even if that codec is right.
