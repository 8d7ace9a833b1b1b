# `status` asked for a server that was up

**Found by** an independent tester (a model), on real processes.

**How it showed.** Units stayed on one copy, and `status` said that no other server in a suitable rack was working. One was, but it had a copy of each set aside.

**Cause.** A move never overwrites such a copy, and the planner counted that server with those that are out of reach.

**Fix.** Those units get a note of their own, which names the server and the operator's choice.

**Test.** `policy` `TestStatusNamesTheSetAsideCopyThatKeepsAUnitOnOne` fails without the fix. The tester's script passes.

**Cost.** None that we know of. No move is chosen differently.
