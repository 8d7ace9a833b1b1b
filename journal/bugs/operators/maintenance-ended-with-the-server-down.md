# `maintenance off` returned while the server was down

**Found by** an independent tester (a model), by scripting the manual's rolling reboot on real processes.

**How it showed.** With no client on its units, `maintenance off s1` exited 0 just after s1 had stopped. The script stopped the next server, and a client got `EIO`.
By reading, `maintenance on ""`, as an unset variable gives, covered the whole cluster.

**Cause.** The command went by `status`. A server's last report stays fresh for a while after it stops, and idle units are not degraded yet.

**Fix.** Before each look at `status`, the command has a manager ask the server, or each that has copies, to answer now. A restarted one must also have reported. An empty name is refused.
Without a name, `off` also said that maintenance was off for the whole cluster while a server's own went on. It now names such servers.

**Test.** `e2e` `TestMaintenanceDoesNotEndWhileTheServerIsDown`; `cmd/causeway` `TestEmptyNameIsNotTheWholeCluster`. On the old code one of the first test's two cases failed in one run: sometimes a partner notices first.

**Cost.** The API gains the question `silent-servers`.

**What remained** was [a reboot that has not begun](maintenance-ended-before-the-reboot.md).
