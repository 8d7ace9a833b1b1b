# Paused managers cost more than a frame

**Found by** `TestPausedManagersCostUnderAFrame`, when unrelated commits moved its fixed schedule.

**How it showed.** With all managers paused under 10,000 writes a second, a write through `attach` took 41.7 to 46 ms, in 11 to 16 of 60 schedules.

**Cause.** It waited 10 ms for the managers at its gateway, and 20 at its server. The backlog was then worked off a window at a time, each with a post and, [since the heir stores first](../../design/never-fork.md), two syncs in a row.

**Fix.** A server whose managers have been prompt waits 10 ms, and looks at a new post four times as often. [The design page](../../design/a-kernels-word-for-a-paused-manager.md#looking-sooner) has what each gained.

**Test.** The same, unchanged. It now passes 100 schedules of 100.
