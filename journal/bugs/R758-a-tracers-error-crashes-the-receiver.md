# R758. An observation handler's `Error` crashes the receiver

**Found by** a model's test of connectors on real nodes, at `3cbd999b`.

**How it showed.** A handler of observations threw `NoClassDefFoundError`, or a checked exception from Kotlin. None of 20 traced messages was handled.

**Cause.** `Traces` caught only `RuntimeException`.

**Fix.** It catches whatever the tracer throws, in all four places.

**Test.** `ObservationsTest#aTracerThatThrowsCostsNoMessage`. On real nodes it is the case `spring/trace-handler-loses-messages`.
