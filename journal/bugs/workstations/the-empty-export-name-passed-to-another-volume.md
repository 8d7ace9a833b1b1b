# A client of the empty export name went on into another volume

**Found by** an independent tester (a model) from the code, and shown by a second with a real QEMU.

**How it showed.** QEMU had volume `a` open on a port of `attach`, by the empty name. The user ended that `attach`, and started one for `b` on the same port. QEMU reconnected, read `b`, and wrote over its data.

**Cause.** `attach` filled in its own volume, and the log remembers clients by the volume's name, so `b` had never heard of this one.

**Fix.** A port refuses the empty name, and says which to open. A socket allows it for one volume only: the first use is noted in a `.served` file beside it.

| option | what became of it |
| --- | --- |
| Refuse it everywhere | Not built. `nbd+unix:///?socket=PATH` is how NBD's tools are usually run. |
| Keep the file for ports too | Not built. It would lie in one user's folder, and any user can serve that port next. |

**Tests.** `TestTheEmptyExportNameNeverPassesToAnotherVolume`, on real processes, and the tester's script, changed to allow a refusal of its first connection.

**Cost.** Clients of a port must name the volume, as the manual's always did. So must those of a socket whose path has served another.
