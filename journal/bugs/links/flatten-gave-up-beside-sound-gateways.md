# `flatten` gave up beside sound gateways

**Found by** an independent tester (a model), on real processes.

**How it showed.** Three of six gateways lost 60% of their packets. `volume flatten` said that no gateway could copy a unit, or took 13 to 17 s for 24 MiB.

**Cause.** Each step tried three gateways at random, and remembered nothing.

**Fix.** The leader prefers gateways to which its own link is sound, and puts those that have failed last (`manager/rota.go`). It gives up only once every gateway has failed the same step, over several calls if need be.

**Tests.** `TestFlatteningGoesOnBesideLossyGateways` always failed before. `TestFlatteningEndsOnceEveryGatewayHasFailed` checks that the command still ends. The tester's six clones now take 0.1 to 0.2 s each.

**Cost.** If a unit is really out of reach, the command fails only after about 3 s for each gateway.
