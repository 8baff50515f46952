# C1031. A set is refused although each class in it can be compared

**Found by** a model's test of the fix of C910 on three real nodes.

**How it showed.** A `Pattern` has steady bytes and no `equals`, and a secret had varying bytes and an `equals`. A save refused a map from one to the other, and a set of records with both. The last release stored them.

**Cause.** The fix of C910. `ReadBack` cannot pair a set's elements, or keys without an `equals`, so it compared the bytes of the whole collection.

**Fix.** If those bytes differ, the collections are compared as counts of their elements, in which only the parts without an `equals` have become bytes.

**Test.** `CodedTypesTest#soMayThePartsOfASetOrOfAMapWhoseKeysHaveNoEquals`, and `CodedTypesTest#aSetOrMapHidesNoChangedPart` for what is still refused.

**Cost.** Two more encodings and decodings for each coded part of such a collection.
