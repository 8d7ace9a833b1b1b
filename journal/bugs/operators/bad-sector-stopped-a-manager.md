# One unreadable sector kept a manager from starting

**Found by** an independent tester (a model), by reading the code.

**How it showed.** In a test, a manager whose log had a bad sector exited at each start. A damaged disk is promised to need no command.

**Cause.** Only wrong bytes counted as damage. A read error stopped the start.

**Fix.** The manager reads again for 10 s. Then it takes the records before the bad sector, marks its log as damaged, and catches up as after rot (`consensus/unreadable.go`).
The file is renamed and kept, in case too many logs are damaged at once and this one can be read later.

**Tests.** `TestABadSectorInTheLogNeedsNoCommand`, `TestLoneManagerRefusesAnUnreadableLog` and `TestAPassingReadErrorDamagesNoLog` in `consensus`.

**Cost.** Such a start takes 10 s. A disk that fails reads for longer, and then works, has its log treated as damaged.
