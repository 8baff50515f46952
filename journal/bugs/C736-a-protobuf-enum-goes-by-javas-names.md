# C736. A protobuf enum in a record goes by Java's names

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A constant was renamed and kept its number, and a stored record that held it read as null. After a change of `java_package` such a record was unreadable.

**Cause.** Every enum was known by the names of its class and its constants.

**Fix.** `ProtobufEnumCodec` names a generated enum by its full name, and its constants by their numbers. Java's names are still read.

**Test.** `ProtobufTest.anEnumGoesByItsFullNameAndItsNumbers`, which fails at `3cbd999b`.

**Cost.** Other bytes, which `3cbd999b` cannot read. What that stored has only Java's names, so it must be written once more before they change. Until then its elements and keys are another spelling, and cannot be read in pages.
