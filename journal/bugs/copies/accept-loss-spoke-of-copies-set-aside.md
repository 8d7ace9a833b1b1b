# `accept-loss` spoke of copies set aside when there were none

An independent tester (a model) found it on real processes.

**How it showed, and the cause.** The command always ended with "The other copies are set aside". The sentence was fixed text.

**Fix.** It now says that `status` names any that were. Only the wording changed.

**Test.** `e2e` `TestAcceptLossDoesNotClaimThatCopiesWereSetAside`.

**Cost.** None.
