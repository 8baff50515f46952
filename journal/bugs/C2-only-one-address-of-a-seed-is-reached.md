# C2. Of a seed's DNS addresses only one is reached

**Found by** the search for bugs at `fd9fed19`, in the cluster and its codec.

**How it showed.** A node whose seed named itself and three running members was still waiting for a cluster after 45 s, since its own address connects first.

**Cause.** When an attempt connected, `Dialer` closed all unconnected attempts to that seed, also those of the same dial to its other addresses.

**Fix.** It closes only the attempts of other dials. A seed may stand for all nodes, and a node without a leader dials its seeds twice a second. So the dialer remembers who was found at each address, and skips it while that is this node or one with a healthy stream.

**Test.** `SeedWithManyAddressesTest`, and `DialerTest` for the skipping.

**What failed on the way.** Nothing.

**Cost.** A first dial of such a name costs a handshake for each address. Not measured.

**Review.** By reading only, nothing was found. The original test is unchanged.
