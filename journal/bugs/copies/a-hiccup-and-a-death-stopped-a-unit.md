# A hiccup and then one death stopped a unit

**Found by** independent testers (models), with real processes, in three ways. A fleet of 48 machines met it in 6 of 52 single losses of a server.

**How it showed.** A primary was paused or cut off with a write under way, and was dropped. Its successor then died, lost its disk, or could take no large packet. The unit gave `EIO`, although the old primary and the deputy had every acknowledged write. `accept-loss` then served old data.

**Cause.** The old primary had stored a write that its successor never got. So it was no prefix of the deputy's log, and could take none of it.

**Fix.** [A primary stores a change only once its heir has it](../../design/never-fork.md).

**Tests:** `replica/testdata/gate`, `TestAnyTwoOfTheCopiesAndTheDeputyServe` and `TestGateModel`.
