# Posts kept a fleet's managers late

**Found by** a developer (a model), in a simulated fleet whose managers' ports carry only so many packets.

**How it showed.** The managers of 120 gateways paused for 150 ms. The median write of that second took 72 ms in place of 19, and the managers' ports stayed full.

**Cause.** Each server that had found them late posted its receipts every millisecond, 16 at a time. That queue made the next rounds late too.

**Fix.** A server posts at most twice in its [usual round trip](../../design/patience-follows-round-trips.md).

**Test.** `TestAServerPostsOnlyAFewTimesInEachRoundTrip`, which counts three times the packets without the fix.

**Cost.** While managers are steadily slow, a write in the first 200 ms waits up to half a round trip longer for its post. That was not timed.
