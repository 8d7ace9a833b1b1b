# A crawling resync had a second left

An independent tester (a model) saw it on real processes.

**How it showed.** `status` gave 1 or 2 s with minutes to go.

**Cause.** Speeds were measured between one `status` and a later one. The first, and every one for a copy that stood still, assumed the full copy budget.

**Fix.** The leader measures how fast the rest shrinks from the reports, over the last 30 to 60 s. With no measurement there is no estimate.

**Test.** `sim` `TestTheFirstStatusHasTheTimeLeftOfACrawlingResync`.

**Cost.** A copy has no time left in its first 3 s, or those of a leader.
