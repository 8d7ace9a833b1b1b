# Taking a reader off a list let it write

**Found by** an independent tester (a model), on real processes.

**How it showed.** `volume access --remove` and `group remove` succeeded, and the client that was to be shut out could then write, by a group or a network of writers.

**Cause.** A reader's entry also withholds a right. The commands looked only for writers who would lose one.

**Fix.** `--remove`, `group remove` and `group set` refuse if a reader that they drop might then write. A name may connect from anywhere, so any network of writers counts.
From level 7 the log checks that. Below it the leader does, one command at a time, since two removals that are harmless alone may not be together. Every change also says who can still get in, and by which entry.

**What was chosen against.** Letting `--force` pass it: scripts already give that to cut writers off, and would go on giving the right unasked. So the way past is a flag of its own, `--let-write`.
An entry that denies would shut the client out as meant, but old gateways and servers would ignore it.

**Test.** `sim` `TestAReaderThatIsRemovedCannotWrite`. `placement` `TestNoRemovalGivesARight` tries 3,000 seeded lists and removals against 16 callers.

**Cost.** On a volume with a network of writers, removing any named reader needs the flag. Replacing both lists is taken as meant, and only warns.
