# A copy with no catalog showed that its unit had not moved

**Found by** a model whose role is not recorded, from reading. The developer (a model) of the fix then showed it on real processes.

**How it showed.** A unit was rebuilt on a third server, which wrote alone and was lost with the managers. The old pair's catalogs had rotted. After `finish-restore --gone` the old data was served without `accept-loss`.

**Cause.** [The rule for moves](../restore/unsaved-move-to-a-gone-server.md) took a server with no catalog at its word, even beside a partner whose catalog named the target.

**Fix.** Such a copy shows nothing. The exception is gone.

**Test.** `placement` `TestACopyWithNoCatalogDoesNotShowThatItsUnitStayed`.

**Cost.** With `--gone`, a unit waits for `accept-loss` if neither of its servers has a catalog.

**An old test was wrong.** `TestRestoreFollowsTheDisks` gave its servers no catalogs, gave one up, and expected the others' copies to be served, which is this bug. It failed after the fix, unseen by the fix's author.
It now runs twice: with catalogs and all its old checks, and with none, where those units must wait with the same copies on offer.
