# A rollback stalled every volume on its servers

**Found by** an independent tester (a model).

**How it showed.** A volume of 32 GiB had 60 snapshots, with a small change in each MiB after each. During its rollback, a write to another volume took 70 s.

**Cause.** For each chunk of each emptied layer, the store looked through all the layers for the owners of its blocks. And a batch was bounded only by its bytes, so all of that was one batch of the only committer.

**Fix.** Only the blocks that the chunk owned change hands, and only the layers below it that still have that region are asked.
Each op with no data also has an effort, in visits to chunks. A batch takes a bounded effort, and lets other units' ops pass those that it puts off. That covers long trims and deleted units too.

Fair queueing by effort was considered, and not built: many units that roll back together come due together, and a write would wait for one op of each.

**Test.** `TestEmptyingLayersHoldsUpNoOtherUnit` fails on c42e6f0d. The crash tests compare every block's owner with a search.

**Cost.** None measured. One op is never divided, so a write can still wait for one layer of one unit.
