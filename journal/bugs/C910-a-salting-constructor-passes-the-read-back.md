# C910. A value that reads differently each time is stored

**Found by** a model's test of applications' types on three real nodes.

**How it showed.** A record's constructor salted and hashed a password. The save was acknowledged, and the next start had the hash of the hash.

**Cause.** `ReadBack` let a value pass if no two copies of it were equal, to spare classes with a codec and no `equals`.

**Fix.** Such a value is refused if its copy has other bytes. It still passes if it holds a class whose codec gives other bytes each time, since nothing can then be compared.

**Test.** `StoredValuesTest#soIsWhatWouldBeReadAsAnotherValueEachTime`.

**Cost.** Two more encodings for each stored value that has no `equals`.
