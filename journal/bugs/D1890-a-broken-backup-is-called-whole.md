# D1890. A backup that lacks a store is called whole

**Found by** reading. Once every node had the mark of `troupe restore`, `status` replaced each loss by "its backup, which is whole", hid stale stores, and `recover` accepted the loss unasked. The mark says nothing of the content, so backups without `logs` lost saved state and durable posts in silence.

**Fix.** Each node says whether it has found a store of its backup missing, behind its mark or damaged (`Restoration.seemsSound`). The wording of a restore needs all of them to have found none, and claims only that. Otherwise the loss is shown and asked about. A sound backup that is older than the operator thinks still cannot be told.

**Test.** `RecoverTest#backupsThatLackAPartDoNotPassForSound`.
