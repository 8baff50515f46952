# W2554. Only 64 Java clients can share an `OkHttpClient`

**Found by** a model's reading of OkHttp's documents, and a test on real nodes, at `ae0fa7da`.

**How it showed.** Of 70 clients with the option `http`, 64 signed in. The application's own requests then had no place either.

**Cause and fix.** An open WebSocket keeps one of its dispatcher's places. Each client now derives an `OkHttpClient` with a dispatcher of its own.

**Test.** `RealServersTest#clientsThatShareAnHttpClientTakeNoneOfItsPlaces`.
