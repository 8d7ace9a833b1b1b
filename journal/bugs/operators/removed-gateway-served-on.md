# A removed gateway stayed healthy, and served the wrong volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `node remove`, the process passed its health check, refused writers, and gave readers a name's former volume.

**Cause.** The managers refused its watch, so it never heard of its removal, or of anything else.

**Fix.** The watch's answer tells it. It hangs up on its clients, fails its health check and serves nothing more. The leader answers none of its look-ups.

**Test.** `sim` `TestARemovedGatewayStopsServing`.

**Cost.** None.
