# A `kept-*` file is deleted during a look at the other history

**Open.** An independent tester (a model) suspected it by reading the server. The simulation shows it.

**How it shows.** A server has a `kept-*` file for a block that no current copy can read, and is drained of that unit. `use-aside` goes to the unit's other history, and the server is given its second copy.
The file is deleted. After changing back the block gives `EIO`, and the file that might have mended it is gone.

**Cause.** `needless` (`server/kept.go`) asks only whether the server can read the range from a current copy. A file does not say which history it is from.

**Test.** `sim` `TestAKeptFileOutlastsALookAtTheOtherHistory`, expected to fail. It was not run on real processes, and no fix was tried.
