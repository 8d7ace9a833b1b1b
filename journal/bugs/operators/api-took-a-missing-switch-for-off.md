# The API took a switch that was left out for "off"

**Found by** an independent tester (a model), by sending bad input to real processes.

**How it showed.** `drain` with a name and no `on` ended that server's drain, with status 200. `maintenance` with a `null` name covered the whole cluster. Text after the arguments was ignored.

**Cause.** What is missing or `null` decodes as false, or as no name. The manual has always listed `on` as required.

**Fix.** The five calls that take `on` refuse all three as `invalid` (`admin/given.go`). So does `set-shared` without `shared`, which made a shared volume exclusive.
A name that is left out or empty still means the cluster, since the manual promises the first and the command line sends the second.

**Test.** `admin` `TestASwitchThatIsLeftOutIsNotTakenForOff` fails without the fix.

**Cost.** A program that leaves out `false` must now send it. The changelog says so.
