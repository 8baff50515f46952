# W1887. A device with a slow clock refreshes its token too late

**Found by** a case that was modelled on reports about similar systems, on three real nodes. Both clients compared the token's expiry with the device's time of day.

**Fix.** They go by the `time` of `signed_in` and a steady clock.

**Test.** The cases under W1887 in `client.test.js`, which both clients run.
