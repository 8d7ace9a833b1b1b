# Zeros in the journal's last batch passed for a torn write

**Found by** two independent testers (models): one by reading the journal's code, and the other then showed it once.

**How it showed.** An only copy was killed just after a write, and one sector of its last batch was zeroed. It started, and served the older data with a clean `status`.

**Cause.** The journal's room was filled with zeros. So a batch with a sector of zeros looked like one that a power loss had cut short, and that nobody had been told of.

**Fix.** Room is filled with sound sectors of no batch, always one block past the batch that is to be written, and at the start of the other file. A power loss leaves each sector old or new, so never zeros.
Zeros in a batch, or in the whole block where the next would start, are now rot like any other: the store is set aside. The manifest says whether this holds, since a store of an earlier release has zeros there.
Such a store is replayed by the old rule and checkpointed, and only then are the two places filled and the manifest changed. Doing it in one step would have taken the old zeros between the two files for rot after a second crash.

**Test.** `TestZerosInTheLastBatchAreNotTakenForATornWrite`. On real processes, the earlier release answered with the older data, and this one with `EIO`.

**Cost.** The store's format 3. Such rot now costs the whole store, with any only copies, as other rot in a batch always did. After a crash, a disk that returns zeros for a write that the power cut short has its store set aside and refilled.
