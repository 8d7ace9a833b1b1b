# Requests through `attach` were in no metric

**Found by** an independent tester (a model), under a real Prometheus: a client got `EIO`, and `CausewayClientErrors` stayed silent.

**Cause.** Requests are counted where the NBD connection is, and `attach` exports nothing.

**Fix.** Each second `attach` hands its counts and its histogram to a gateway, which adds them to its own. It keeps them while no gateway answers.

**Test.** `TestGatewaysCountWhatTheClientsOfAttachSee`.

**Cost.** One call a second from each busy `attach`; not measured. If an answer is lost, that second counts twice. An `attach` that ends loses what it had not handed over.
