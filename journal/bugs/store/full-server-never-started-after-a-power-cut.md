# A server that was just trimmed out of a full disk never started after a power cut

**Found by** an independent tester (a model), on real processes with XFS and ext4. c42e6f0d has it too.

**How it showed.** Another program filled the disks, a client trimmed 400 MiB and wrote on, and the power failed. Both servers then exited at every start with "the disk is full", though each store had 400 MiB of free slots.

**Cause.** The journal's writes commit no metadata, so the power cut undid the punches and kept the later writes' records. The replay needed room for those, and free slots were punched only once it was over.

**Fix.** The free slots are worked out between the replay's two passes, and a step of the recovery that meets a full disk punches them before it cuts the ballast. The second pass skips their records anyway. The holes of newly placed chunks are punched between the passes too.
Punching all free slots at every start was rejected: after a large deletion that would delay each start, for room that it seldom needs.

**Test.** `store` `TestAStoreThatWasJustTrimmedOutOfAFullDiskOpensAfterAPowerLoss`, which fails without the fix.

**Cost.** None on a disk with room.
