# A scenario looked for words that the product no longer says

**Found by** CI's check from outside: `power-server-returns` stopped at an `EIO`.

**The cause.** A server that returns after `disk-lost` with an unanswered write stops that unit, which is a known issue. The scenario then follows the advice of `status`, and audits the data. It knew that advice by a sentence which had been reworded before dae66154, so it never followed it.
That had gone unseen, since the case needs a write on the absent server's disk and not on its partner's. Now that a secondary stores each change first, a power cut under load does that far more often.

**The fix.** The scenario looks for today's sentence, and then readmits its client, as the manual says after an accepted loss. The case came in about 2 of 45 runs, so we tried that path on a build whose primaries held their changes back. The scenario's limits are unchanged. The known issue itself has become more likely, and is not fixed.
