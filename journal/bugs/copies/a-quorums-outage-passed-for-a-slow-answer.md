# A quorum's outage passed for one slow answer

**Found by** an independent tester (a model), on real processes. It was never released.

**How it showed.** An only copy had no quorum for 40 s. The quorum returned for one read and went again. The next `EIO` came after 80 s, not 15.

**Cause.** The server took the whole outage for the time of an answer. It holds requests for twice that, and a gateway takes such a hold for work.

**Fix.** One slow answer counts for at most 4 s, and each further one adds a second.

**Test.** `TestAQuorumsLastOutageDoesNotPassForASlowAnswer` took 98 s without the fix. The tester's case now gets its error at 15 s.

**Cost.** A quorum that suddenly takes many seconds is believed only step by step.
