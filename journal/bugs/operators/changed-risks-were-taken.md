# `discard-aside` took risks that had changed

**Found by** an independent tester (a model), on real processes.

**How it showed.** The risks were listed while a server was dead. It came back with a write that no other copy had, and `discard-aside` went ahead on the old risks.
`disk-lost` took a made-up digest, and `accept-loss` took none.

**Cause.** Only `accept-loss` and `use-aside` compared digests, and only if one was given.

**Fix.** All five commands that take risks repeat their dry run, and compare with one function. A missing digest is refused.
A server can return and die again between the two runs, which leaves the digest as it was. So a discard is also refused if the copy has shown its head since: by the leader, and from level 7 by the log.

**Test.** `TestCopiesAreNotDiscardedOnRisksFromBeforeTheirServerReturned` and `TestALossNeedsTheDigestThatWasListed`.

**Cost.** `discard-aside` of a silent server takes 3 s more.
