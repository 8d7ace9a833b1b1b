# A node listened on loopback, and `status` blamed a switch

**Found by** an independent tester (a model), with a host name as `address` and Debian's line for it in `/etc/hosts`.

**Cause.** `listen` defaults to `address`, which the node resolves on its own machine. It joined, and all its traffic took detours.

**Fix.** Without `listen`, a name that resolves to loopback is refused if some manager's does not, also by `--check`. The error gives the line to add.

**Test.** `TestANameThatIsLoopbackOnlyHereIsRefused`.

**Cost.** A node that ran in this way no longer starts until its settings are corrected.
