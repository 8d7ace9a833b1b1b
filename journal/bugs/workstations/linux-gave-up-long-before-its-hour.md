# Linux's iSCSI initiator gave up long before its hour

**Found by** an independent tester (a model), in a guest that followed the manual.

**How it showed.** With `attach --deadline 1h` and a `replacement_timeout` of an hour, ext4 aborted its journal ten minutes into an outage of the servers.

**Cause.** Linux drops a session whose command is late, and each such round costs the command one of five retries. `replacement_timeout` runs only while logins fail, and `attach` let each in.

**Fix.** An `attach` with a deadline of its own refuses logins while a unit that its clients found stuck has no route, for at most that deadline.
It keeps one read waiting for each such unit, since the session's own commands end with it.

**Test.** `TestAnAttachTakesNoLoginWhileCommandsHaveNoRoute`. The tester's guest, with short time-outs, now waits out 100 s.

**Cost.** Once the initiator has dropped its session, the volume's sound units wait too. A long time-out for commands avoids that, so the manual offers it.

**A clone's parent.** Another tester (a model) showed that this missed a clone's parent: the clone's own unit answers, and is never called stuck.
Now `attach` also keeps a copy of one request that has waited for the parent, as a read. One byte would not do, since the request may begin in a block of the clone's own (`TestAnAttachTakesNoLoginWhileAParentHasNoRoute`).
A refusal does not say which server is awaited, so on a clone a bad block whose other copy is away holds logins up too.
