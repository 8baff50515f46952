# D760. Without a UTF-8 locale, a command asks for a garbled name

**Found by** a model's test of the operator's tools, at `3cbd999b`.

**How it showed.** With `LANG` unset, `troupe get rooms/zoë` said that the key holds nothing, and exited with 0.

**Cause.** The JVM puts U+FFFD for each byte that it cannot decode. W46 mended that only for `tidewire token`.

**Fix.** `bin/troupe` refuses any text argument with that character, and names the cure.

**Test.** `UndecodedArgumentTest`. On real nodes it is the case `restores/get-without-locale`.
