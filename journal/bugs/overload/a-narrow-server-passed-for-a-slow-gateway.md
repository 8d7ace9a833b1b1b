# One narrow server passed for a gateway's narrow port

**Found by** a developer (a model), in the logs of `TestResyncEndsThoughWritersOutrunTheLink`.

**How it showed.** A sound gateway was called slow while a server resynced through a narrow port: in 3 of 12 simulations.

**Cause.** The resync slowed the writers, so the gateway doubted its port. It measures that by a burst of echoes, dealt out to three servers, and a burst lasts as long as its slowest echo. Two quick servers showed that servers are quick, and the narrow third that the gateway is not. The same measure kept a true verdict standing after the port was mended.

**Fix.** The burst goes only to the servers that have just passed their trial. While a finding stands, every other burst goes to one server alone.

**Tests.** `TestAGatewayIsNotSlowForOneServersNarrowPort` and `TestAMendedGatewayIsNotKeptSlowByOneServersNarrowPort`. Their first versions had one gateway, which never got a verdict. A resync showed the bug only now and then, so distance makes the requests late instead: 6 of 6 failed without the fix.

**Cost.** None.
