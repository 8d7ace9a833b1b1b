# An archive of scattered data filled three servers, and never ended

**Found by** an independent tester (a model), on real processes.

**How it showed.** A volume had 175 pieces of 1 MiB, 13 MiB apart. `archive create` planned for 1.5 times the data, and needed four times. It filled the servers of parity to `full-percent`, and another volume's snapshot was refused.

**Cause.** The plan took every row for full. A row with one chunk of data has three of parity.

**Fix.** From level 9, each unit's server counts the rows that have data, from its index. A shard of parity is planned at a chunk for each, and at no more than the data. Those are the unit's own rows, which only stand in for the volume's: a stripe cuts across them. A gateway's map of the snapshot would be exact, but it takes a call for each few extents of a volume of any size, and the first plan comes before the snapshot.

**What is left.** Data that is dense in one unit and absent from the others of its stripe is still planned too low. Every server must have room for a shard of parity, so a nearly full cluster may refuse an archive that could just fit.

**Test.** `TestThePlanAllowsForScatteredData`.
