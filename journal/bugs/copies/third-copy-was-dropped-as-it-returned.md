# A third copy was dropped again as it returned

**Found by** `outside`'s `three-faults`, which failed once on busy cores.

**How it showed.** A cut server caught up 0.19 s after the heal, and `status` called every copy current. It was dropped again 0.2 s later, and its verdict `down` was lifted 48 ms after that.
The scenario then killed the other two servers, so nothing was served. No answer was wrong.

**Cause,** from that run's logs and the code. A copy could count again while its server's verdict still stood. While it does, one tick of silence drops a copy, and links that have just healed have such silences.

**Fix.** A third copy trails until the verdict is lifted (`Learner.keepsUp`). It is resynced meanwhile, as before.

**Test.** The transcript `replica/testdata/spare-while-down`. We could not make the scenario fail at will.

**Cost, and what remains.** A third copy counts later, by 0.24 s in that run. A unit on one copy still takes its second at once, so that one can be dropped again in the same way.
