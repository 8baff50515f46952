# S912. A subscriber misses a change that `equals` overlooks

**Found by** a model's test of applications' types on three real nodes.

**How it showed.** A record's `equals` looked only at its id. The subscriber of a register never heard that `Member(1, "admin")` had become `Member(1, "banned")`.

**Cause.** Registers, maps and presence dropped a change if the values before and after were equal.

**Fix.** They drop it only if the bytes are the same too.

**Test.** `OwnEqualsTest#subscribersHearOfAChangeThatEqualsOverlooks`.

**Cost.** A subscriber is also told a value again when only a field that its version lacks has changed.
