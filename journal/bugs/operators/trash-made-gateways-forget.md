# The trash made gateways forget their receipts

**Found by** an independent tester (a model), on real processes. The last release has it too.

**How it showed.** Both servers of a unit crashed and were put back by a moment. While they were off, the volume was deleted and undeleted.
A read then missed an acknowledged write, through the writer's own gateway, which had never restarted.

**Cause.** A gateway was told the same of a volume in the trash as of one that was destroyed, and dropped its receipts.

**Fix.** A delta now says which of its deleted volumes are in the trash, and a gateway drops receipts only for the others.

**Tests.** `TestReceiptsOutlastAStayInTheTrash` in `sim` fails without the fix. `TestOnlyADestroyedVolumesReceiptsAreDropped` in `gateway` checks that they do go in the end.
The tester's script now gets `EIO`, as it does without the deletion.

**Cost.** Receipts stay in memory while their volume is in the trash, and destroying a volume looks through all of a gateway's receipts. Neither was measured. `Delta` has one more field, and no stored format changes.

**What remains.** A gateway takes no new receipts for a volume while it is in the trash. So one that restarts then is not told again by an `attach`, or by an only copy's server. That was reasoned, and not tried.
