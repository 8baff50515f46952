# W2496. The push of a large room stops its export for good

**Found by** a model's test against a backend that takes 100 KiB, as Express does by default. With 2,800 offline members, the room's first post was exported again and again.

**Cause.** An entry of `missed` was never split, and the manual named no size.

**Fix.** A request has 96 KiB at most. An entry is split by its posts and by its users.

**Test.** `LateExportTest`.

**Cost.** A backlog leaves in nearly three times as many requests, one after another.
