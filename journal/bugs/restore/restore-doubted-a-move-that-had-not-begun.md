# A restore doubted units whose moves had not begun

An independent tester (a model) found it on real processes. [An earlier fix](unsaved-move-to-a-gone-server.md) had brought it in.

**How it showed.** The managers were lost during a drain, with one empty server that was no move's target. After `finish-restore --gone`, 23 of 136 units waited for `accept-loss`, though both copies and the target were there.

**Cause.** Only data on the target showed that a move had not ended elsewhere. A move that waits its turn has sent none.

**Fix.** An empty target also shows it, if its catalog lists the unit under the same record, it was in touch, and only one server is gone.
That the target is present is not enough. The unit may have gone on from it to two servers that are both gone, while the old pair heard nothing.

**Test.** `placement` `TestARestoreServesAPairWhoseMoveHasNotBegun`. A first test, of a whole drain in the simulation, was dropped: it did not always find a move running.

**Cost.** None is new. With two or more servers gone, or a target that has yet to save the record, such units still wait for `accept-loss`.
