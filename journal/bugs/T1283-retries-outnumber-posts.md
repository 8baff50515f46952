# T1283. After a death, retries outnumber the posts eight to one

**Found by** the gate's row `five`, in which a node refused 105,000 requests a second.

**Cause.** Only the door and a busy topic asked for a longer wait as an overload went on. Every other limit asked for 20 ms.

**Fix.** All receipts pass one `RetryAdvice` on the node that submitted them. Its wait grows while over one request is refused for four that are not.

**Test.** `OverloadTest#retriesArePutOffFurtherTheLongerAnyLimitRefuses`.

**Cost.** After a long outage of many rooms, a post may return a second or two later than it could have.
