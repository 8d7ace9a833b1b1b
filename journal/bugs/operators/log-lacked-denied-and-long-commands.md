# The log lacked denied commands, and a long one's volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** A revoked or expired admin tried to destroy a volume, and no manager logged it. A command with 200 names was logged without its volume or `force`.

**Cause.** The port refused such credentials before the only code that logged. That code kept the first 2,048 bytes as they were sent. It also ran before the wait for a server's catalog, so it called a pending command done.

**Fix.** The port logs what it denies, with the caller's address, and so it does when TLS refuses one of the authority's certificates. Each serial number has its own pace, so a flood hides no other.
Long arguments are decoded, and each is shortened by itself. A command is logged with the answer that it gets.

**Test.** `admin` `audit_test.go`, which has one for each.

**Cost.** A leader that dies between a command's commit and its answer logs no line. `decisions` still has the operator.
