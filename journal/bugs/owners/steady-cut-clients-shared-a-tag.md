# Two clients of the check from outside shut each other out

**Found by** a developer (a model), by repeating the check from outside on overloaded cores. `steady-tree` failed in one run of three: a new client was served through the third gateway only after 31 s.

**Cause.** The scenario was wrong. Its new clients had the same tag as one of its loads. On a shared volume, a later connection that writes replaces its tag's earlier ones.
So the load, which reconnects after 50 ms, shut the new client out, and that client's next try shut the load out. The scenario went on only when five writes fitted between two of the load's returns.
Over paths of five hops that is luck: the third gateway's log has 13 refusals in 20 s, each of which advises a tag for each connection.

**Fix.** The load has a tag of its own, in all five scenarios of dense cuts. The limit, the cuts and the requests are as before. The load now keeps its connection throughout, and the new clients still replace one another.

**Test.** The scenarios themselves.

**Cost.** None, as the product is unchanged.
