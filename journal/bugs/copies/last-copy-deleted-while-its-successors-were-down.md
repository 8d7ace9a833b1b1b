# A returning server deleted the last copy while both current ones were down

**Found by** an independent tester (a model), on real processes.

**How it showed.** A unit was rebuilt while a server was away. Both current servers died. The first was started, and deleted its whole copy two seconds later.

**Cause.** The log takes a permission back only once it knows that the unit is lost. Dead servers are merely silent.

**Fix.** A permission is no longer enough. The server asks the primary, which must be serving, under a record of its own that grants the same permission. Until then the copy stays, and is set aside if the permission is taken back.
Waiting only while the servers are `down`, as was suggested, would rest on a verdict that comes seconds late.

**Test.** `TestReplacedCopyStaysWhileItsSuccessorsAreDown`.

**Cost.** One more call between servers. Room is freed up to a second later, and not while the primary is out of reach. `status` does not list such a copy, and its server asks a manager about it every second or two. Speed was not measured.

**What remains.** The primary's word is that it serves, not that it has read every block.
