# An archive of scattered data filled three servers, and never ended

**Found by** an independent tester (a model), on real processes.

**How it showed.** A volume had 175 pieces of 1 MiB, 13 MiB apart. `archive create` planned for 1.5 times the data, and needed four times. It filled the servers of parity to `full-percent`, and another volume's snapshot was refused.

**Cause.** The plan took every row for full. A row with one chunk of data has three of parity.

**A first fix, which was too weak.** Each unit's server counted the unit's own rows that have data. But a stripe cuts across those. Data that filled one unit and left the others of its stripe empty was still planned at 1.4 times, and needed four.

**Fix.** From level 9, each server lists the volume's rows in which it has data, from its index, and the leader takes their union. A shard of parity is planned at a chunk for each, and at no more than the data.
The lists cover a sample of at most 65,536 rows, so they are exact up to 384 GiB and bounded beyond. One row of each run is picked by a hash, so no stride is in step with the sample.

| other option | why not |
| --- | --- |
| The most rows that any unit of a stripe touches | It is too low if the units have data in different places. |
| The sum of those | It is four times too high for large files in a thin volume. |
| A gateway's map of the snapshot | It takes a call for each few extents, and the first plan comes before the snapshot. |

None of those was built.

**What is left.** Every server must have room for a shard of parity, so a nearly full cluster may refuse an archive that could just fit.

**Tests.** `TestThePlanAllowsForScatteredData`, `TestThePlanAllowsForDataThatIsScatteredInStepWithItsStripe` and `TestASampleOfRowsIsInStepWithNoStride`.
