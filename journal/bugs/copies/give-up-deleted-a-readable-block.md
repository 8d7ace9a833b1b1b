# `give-up` deleted the last readable copy of a block

An independent tester (a model) found it on real processes, with [the proof that a rebuild forgot](rebuild-forgot-what-proves-a-stale-block.md).

**How it showed.** A source could read a block that both current copies lacked, but nothing proved it up to date. `status` advised `give-up`, which deleted it. A resync would have kept it in a file.

**Cause.** The scrub before a deletion took only proven blocks. For a block that was listed as missing, it also passed if the replaced copy had not answered.

**Fix.** The primary saves the replaced copy's unproven blocks as `kept-*` files before it agrees, and does not agree without an answer. Blocks of zeros are left out, since a hole reads the same.
The files are on the primary, because the other server is usually about to be removed, and because the primary can see when the block has been written again.

**Test.** `sim` `TestASourceThatIsGivenUpGoesOnlyOnceItsBlocksAreInAFile`. This part was not run on real processes.

**Cost.** Such a copy stays while the primary can write no file. A source that is dead at `give-up` is saved from only if it returns before it is removed, so [its removal asks first](removal-outran-give-up.md).
