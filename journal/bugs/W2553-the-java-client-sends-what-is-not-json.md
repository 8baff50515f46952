# W2553. The Java client sends what is not JSON

**Found by** a model's test of faults from the field, at `ae0fa7da`.

**How it showed.** A post whose `data` had a `NaN` failed after 30 seconds with `mayTakeEffect`, and held up its room's next post. Half of a surrogate pair was posted as `?`.

**Cause.** `JsonElement.toString` writes leniently. The server could not read as far as the `id`, so its refusal matched no request. OkHttp replaces what has no UTF-8.

**Fix.** `Message.encode` writes strictly, and checks for Unicode. Such a request fails at once as `invalid`.

**Test.** `RealServersTest#whatJsonOrUnicodeCannotSayIsRefusedAtOnce`.
