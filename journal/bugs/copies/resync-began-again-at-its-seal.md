# A resync behind a crawling link sometimes began again at its seal

**Found by** `TestAResyncEndsBehindACrawlingLink`, which failed once in a full run, and then about once in 30 runs by itself.

**Cause.** A sealed learner is not dropped as suspect while its backlog arrives with no unusual silence. But what is usual was learnt before the seal. After it, new writes share the link, and the backlog's packets are further apart.
In the run that was traced, a silence of 160 ms dropped the learner, and 11 MiB were sent again.

**Fix.** Nor is it dropped as suspect while its answers may be in a queue. It keeps a secondary's time limit.

**Tests.** `TestASealedLearnerOutlastsALullOnlyBehindAQueue` in `replica`. The simulated test is unchanged, and passed 200 runs in a row.

**Cost.** If a learner behind a queue dies just after its seal, writers wait as long as they would for a secondary there. Not measured.
