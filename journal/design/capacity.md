# Would a rack's loss fit?

**The problem.** A volume of 500 TB on a cluster of 12 GiB drew no warning, and nothing said how much was promised, or whether there was room to rebuild a rack.

## The rack

| option | fault |
|---|---|
| Compare its bytes with the others' free room | It says yes when only the rack with the other copy has room, and for any two racks. |
| Run the planner on a copy of the state | It needs every unit's size from every server, and a scrape cannot wait for that. |
| **Solve it by racks** | It takes a server's units to be of one size, and bytes to be divisible. |

A copy may go to any rack but the one or two that have its unit's other copies. So Hall's condition need be checked only for sets of at most two barred racks, and gives the shortfall in one pass, with no flow algorithm.
A test compares it with a matching of single bytes, in 2,000 random cases. The planner is greedy, so it may do worse than this best placement. Room is what the planner itself counts: below `full-percent`, on servers that take copies.

The pass over the units takes the state's lock for one volume at a time, since metrics make it at each scrape. What snapshots hold takes a search of the servers' indexes, so only the command asks for that.

## The warning

Thin volumes are meant to promise more than there is, so a warning at 100% promised would come with every volume of a usual archive, and be ignored. It is given for a volume that could not be filled even alone.
It is no refusal: a cluster may grow, and programs that make such volumes work today.
