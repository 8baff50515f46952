# C724. A protobuf extension reads as unset

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** An extension with the value 500 read as 0 on another node, and after a restart.

**Cause.** The reader had no `ExtensionRegistry`.

**Fix.** It has the extensions of the message's file and of the files which that imports (`Schema`). A message with any other extension is refused when it is encoded, since no reader could find that one.

**Test.** `ProtobufTest.anExtensionThatNoReaderCouldFindIsRefused`, which fails at `3cbd999b`.

**Cost.** A message with an extendable part is walked once when it is encoded. An extension of another file that is stored already stays among the unknown fields.
