# C721. A deep protobuf value is acknowledged, and can never be read

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A `Struct` 40 objects deep was saved. The entity then crashed at each start.

**Cause.** The reader had protobuf's limit of 100 messages, of which each level of JSON takes three. The writer had none.

**Fix.** The writer refuses more than 300 messages, which is 100 levels of JSON. The reader takes 10,000, so what is stored already is read.

**Test.** `ProtobufTest.aDocumentOfAHundredLevelsIsReadAndADeeperOneIsRefused` and `aDeeperOneThatIsStoredAlreadyIsRead`, which fail at `3cbd999b`.

**Cost.** A message of 600 bytes or more is walked once when it is encoded. Speed was not measured.
