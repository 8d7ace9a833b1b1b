# No backup finished if conditions were refused with status 400

**Found by** an independent tester (a model), with a proxy. An [earlier fix](late-manifest-replaced-a-good-one.md) brought it in, and it was never released.

**How it showed.** The server answered `If-None-Match` with `NotImplemented` and status 400. Every `create` failed at its manifest.

**Cause.** Only status 501 led to a plain write.

**Fix.** So does that code. Any other 400 does not: it may be a passing fault of a server that has conditions, where no proposal guards a plain write.

**Test.** `TestAServerMayRefuseConditionsWithAnyStatus`, which failed before.

**Cost.** None.
