# A restore with `--gone` served a stale copy that nothing marked as stale

**Found by** an independent tester (a model), on real processes.

**How it showed.** A unit's primary wrote alone while every other server was off, and was then `--gone` in a restore. The partner's stale copy was served.

**Cause.** A lone copy waited only if some catalog said that its server was down. Here only the server that was gone had heard that.

**Fix.** With a server gone, a unit is served only if two current copies are found that have heard equally much. Otherwise it waits for `accept-loss`.
The exception is a unit whose record had set aside the copies of all those servers, after `disk-lost`.

**Test.** `sim` `TestARestoreWithoutTheOnlyServerThatKnewACopyWasStale`, which had been expected to fail. Four older tests expected a lone copy to be served, and now give it a partner, accept it, or expect the wait.

**Cost.** After `--gone`, every unit that had a copy there needs `accept-loss`, though most lack nothing. So does one that was on one copy for another reason.
If the copy that is left was never written, its blocks then give `EIO` until they are written or trimmed, since the other may have been.

**What failed.** The first fix only named the volumes in the decision, and widened the exception in the guarantees. The second had no exception, and so lost the advice to compare a declared disk that turns up in a later restore.

**What remained.** A catalog can be 0.3 s behind at a crash, so both servers of a pair could miss the whole of a move to the server that is gone. [A later fix](unsaved-move-to-a-gone-server.md) closed that.
