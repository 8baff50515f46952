# D3000. New methods of public interfaces break programs of 0.1.0

**Found by** a model's review. It was never released.

**How it showed.** A program with its own `RecordPromise`, `TopicKind`, `PubSub` or `Node`, such as a fake in its tests, no longer compiled. The review named two, and a comparison of all exported interfaces with those of 0.1.0 found the others.

**Cause.** Each had gained an abstract method.

**Fix.** Those methods have defaults, which throw `UnsupportedOperationException`. No program of 0.1.0 calls them. To do nothing instead would let a wrapper drop a deletion or a backup's check in silence.

**Test.** `ReleasedInterfacesTest`.

**Cost.** A new implementation that forgets one learns that only when it is called.
