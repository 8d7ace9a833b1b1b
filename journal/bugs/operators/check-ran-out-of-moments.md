# The check from outside ran out of moments, and blamed a release

This was a bug of the check, not of the product.

**How it showed.** `guest-random-cuts` failed once on busy cores: "given the unit's other promises, /d0/3 via g1 had been released by 2.657 s".
The message named no request. Only one line of the check gave such a message: the one reached when a barrier has no place to try.

**Cause.** The owner's gateway was paused for longer than its client waits, so it gave a write up. Such a write's interval lasts until a read shows it,
and the release's barrier must cut that short. Every guest that resumed before the next release added the same barrier again, and there were dozens.
Each was placed in the middle of what the last had left. A tick has 32,768 moments for this, so the fifteenth found none.

**Fix.** A deadline is placed at its last moment, which asks the least of the writes and uses up nothing. No recorded time lies between that
and the old place, so the check is as strict. Should any other barrier run out of room, the fault now says so.

**Not chosen.** Dropping repeated barriers would leave those that differ only in their messages. More moments would only raise the count.

**Test.** `outside/history` `TestManyGuestsResumeAfterOneRelease` gave the same message before the fix, and still blames a write that began after the release.
The failed run's own record was not kept, so it was not judged again.
