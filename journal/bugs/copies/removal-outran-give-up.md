# `node remove` let a server go before what was given up on it had been saved

An independent tester (a model) found it on real processes.

**How it showed.** After `give-up`, `node drain` said "drained" and `node remove` said "Stop its process" at once. The primary had yet to read the unit and save the source's blocks, so no `kept-*` file was ever written.
A unit of 512 MiB was enough, or one on a single copy.

**Cause.** Both commands went by the unit's record, which `give-up` changes at once. The log is not told when a copy is deleted.

**Fix.** `give-up` marks the server in the log. The mark ends when the server reports a working disk with no copy on it, which comes only after the primaries have saved their files.
Until then `node remove` asks first, and a drain waits if the server reports and its disk has not failed. A disk that is declared lost is not asked about.

**Test.** `sim` `TestAServerIsNotRemovedBeforeWhatWasGivenUpOnItIsSaved`. The drain's wait was seen only with the tester's script, on real processes.

**Cost.** After `give-up`, a drain lasts until the primaries have read the units, and a dead server's removal needs `--yes`. A server that stays in use keeps the mark, so its removal may ask needlessly much later.
One field in reports, two in log format 5, and `given_up` in the API's nodes. Speed was not measured.
