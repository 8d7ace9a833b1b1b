# The scrub kept the pace of an old count

**Found by** an independent tester (a model), by reading the scrub, and shown on real processes.

**How it showed.** A pass began while a new volume had one chunk in each unit. The volume then filled sparsely. None of 8 rotten blocks was repaired in four periods.

**Cause.** A pass took its pace from the chunks that it counted as it began, or from the bytes in use. A chunk with one block adds a 256th of its size to those, so a pass could last 256 periods.

**Fix.** A pass counts its chunks again every sixteenth of the period.

**Test.** `sim` `TestTheScrubKeepsUpWithAVolumeThatFillsSparsely`.

**Cost.** Sixteen more walks of the index in memory in each period. Not timed.
