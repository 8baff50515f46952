# W1886. `--url` refuses a host with an underscore

**Found by** a case that was modelled on reports about similar systems, on three real nodes. `java.net.URI` gives such an address no host.

**Fix.** `--url` takes it. The JDK's HTTP client and its TLS do not, so `--webhook` and `--jwks` name the character.

**Tests.** `TargetTest`, `IdentityProviderTest#aHostThatJavaCannotCallIsExplained`.
