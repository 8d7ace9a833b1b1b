# A copy with a hung disk could take over

**Found by** an independent tester (a model), by reading.

**How it showed.** A transcript showed it. It was not run on real processes.

**Cause.** Only two of the causes for dropping a partner looked at the asker's own disk. So a short pause of the healthy copy could make a hung one the only copy.

**Fix.** No copy asks while its disk has stalled, whatever the cause.

**Test.** The transcript `fit-to-be-alone`. One case in `learner` needed such a takeover, and now has a disk that is late but not yet found stalled.

**Cost.** None, since that copy could serve nothing. A disk is found stalled only after `stall-after`, and can still win before that.
