# A dead gateway's clients could not return to a full shared volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** A shared volume had 4,096 writers on three gateways. One gateway died, and none of its clients could connect through another.

**Cause.** A gateway's writers keep their places until it restarts, and a return counted as one more writer.

**Fix.** On a full volume, a registration first fences its own identity's writers on gateways that are down. Its first write would have fenced them anyway. Other identities keep their places, so a wrong verdict gives none to a stranger.

**Test.** `placement` `TestASharerOfADeadGatewayReturnsToAFullVolume` failed before. Its first draft named the gateway among a verdict's servers, and so failed with the fix too.
On real processes all 1,366 clients returned: 1,199 at the first try, and 167 at the second, 34 s after the death. The 167 probably came before the verdict.

**Cost.** One more fence for each such return. Until the gateway is called down, the handshake is still refused. A client that never returns keeps its place until the gateway restarts or is removed.
