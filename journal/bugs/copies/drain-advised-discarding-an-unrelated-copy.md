# A drain advised discarding a copy that had not been given up

**Found by** a model whose role is not recorded, from reading. It was not run on real processes.

**How it showed.** After any `give-up` on a server, its drain and its removal said to run `discard-aside`. That also destroys copies that an acceptance or a restore had set aside, which may be the only ones with some writes.
The log's own refusal of a removal said the same.

**Cause.** `give-up` marks the server and not the unit, and [the advice](drain-waited-for-a-set-aside-copy.md) took every copy there for a given-up one.

**Fix.** Only the advice changed. All three now share one sentence (`placement.AsideChoice`): the copies may have writes that no other has, so look first, and then choose between `use-aside` and `discard-aside`.
To remember the given-up units was dropped. The server cannot be removed until the others are decided too, and a unit can return and be set aside for another reason.

**Test.** `cmd/causeway` `TestNoDrainOrRemovalTakesASetAsideCopyForGivenUp`.

**Cost.** None.
