# After `--gone`, `accept-loss` said that a copy had fallen behind

An independent tester (a model) saw it in a restore.

**How it showed.** "Every write that s5 took alone, since s4 fell behind, is lost", though s4 never fell behind and s5 never had the unit.

**Cause.** A restore offers the best copy as the secondary, and names any server as primary. The sentence went by those roles.

**Fix.** A unit that was lost in a restore gets "s4's copy is whole, but may be old". Entries of released formats keep their words.

**Test.** `sim` `TestAfterARestoreNoCopyIsSaidToHaveFallenBehind`.

**Cost.** None.
