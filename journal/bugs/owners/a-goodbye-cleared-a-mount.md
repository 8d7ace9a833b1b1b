# A goodbye cleared a tag that named its mount

**Found by** an independent tester (a model), with a real QEMU.

**How it showed.** A guest on `VOLUME/TAG/wait/MOUNT` was saved, another client wrote, and the guest was resumed under the same name and wrote over that.

**Cause.** `MOUNT` was made for the kernel's client, whose goodbye does end its cache. The log took that for true of whoever named one.

**Fix.** From level 7 no plain client's goodbye ends its visit (`placement/goodbye.go`). A new `MOUNT` is let in as before, and its goodbye or first write drops the tag's earlier ones.
Such visits are never hashed, since a hash would shut the machine's next mount out too.

**Tests.** `TestNoGoodbyeEndsACache`, `TestAMachinesNewMountsNeedNoOperatorAndLeaveOneVisit`, and the tester's script.

**Cost.** A volume's roster keeps one entry for each machine that has mounted it in this way, of its 16,384.
