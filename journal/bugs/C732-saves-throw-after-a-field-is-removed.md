# C732. After a field is removed, plain saves throw for ever

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A record in a list had lost a field. Long after the deploy, changing or removing such an item threw `SavedStateException`.

**Cause.** Nothing told a removed field from that of a newer version, which must be kept.

**Fix.** `@RemovedFields` names them, and a write drops them. No field may have such a name again.

**Test.** `RemovedFieldsTest`.

**Cost.** One annotation. The bytes cannot tell the two cases apart, and nor can the running nodes, since a newer version may have been rolled back and come again.
