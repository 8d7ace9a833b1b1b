# `status` advised a loss that a deputy would prevent

**Found by** a design review, two testers and a trial administrator (all models).

**How it showed.** The primary was dead, the dropped copy was back, and the deputy was cut off or booted late. `status` printed `accept-loss`, and never named the deputy. Following that lost 1,748 acknowledged blocks in one trial. After a power cut `recover` named nobody, and `disk-lost` of the primary, which was the way out, said that the other copy lacked the writes.

**Cause.** The advice had a case for a deputy only if the primary was out of reach and the deputy was running. The command's guard took a silent deputy, or a silent copy, for one that had nothing.

**Fix.** One function words the wait of every unit whose log may serve, whether its primary is away, empty or old. It offers `accept-loss` only once the dropped copy reports that it can take no more. `accept-loss` and `use-aside` are refused until that copy says so, or an operator has declared it or the deputy lost. `recover` gives up the primary of a restarted deputy, and does not call that unit stranded.

**Tests.** `TestNoLossIsAdvisedOrAcceptedWhileADeputyIsAway`, `TestAnEmptyPrimaryIsNotAcceptedWhileTheDroppedCopyIsAway`, `TestALossIsOfferedOnceTheDeputysLogIsGone` and `TestRecoverGivesUpThePrimaryOfARestartedDeputy`.

**What failed on the way.** A tester (a model) found that a copy on dae66154 never says that it can take more, so the guard let a loss through in the middle of a roll. Its answer now counts as silence (`TestNoLossIsAcceptedOnTheWordOfACopyOfTheLastRelease`).

**Cost.** With a dead deputy, accepting a loss takes two commands. Below level 9 no copy reports that it has taken the log, so `status` names `accept-loss` only in its sentence.
