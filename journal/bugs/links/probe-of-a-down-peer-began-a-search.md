# A probe of a peer that was down began a search

**Found by** `TestIdlePartnersDoNotSearchForALostServer`, which once counted 7 searches and allows 6. An independent tester (a model) traced it: 14 runs of 129 had more than the 4 that are needed.

**Cause.** The leader asks nodes to probe one that is silent. `steering.need` asked whether the peer was late before it asked whether it was down, and a paused peer is always late. So each such probe began an urgent search for a detour that nobody waited for.

**Fix.** A peer that is down, and that nobody awaits, comes first.

**Test.** `TestProbesOfAPausedPeerThatIsDownStartNoSearch`.

**Cost.** None. A peer whose kernel is silent too is still searched for.
