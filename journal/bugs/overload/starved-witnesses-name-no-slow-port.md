# On starved cores, a slow port was first called a failing link

**Found by** a developer (a model), by repeating the check from outside with ten labs and the simulation on five cores. That is over four times CI's load.

**How it showed.** `slow-server` failed once: the first verdict was `link`, 15 s after the port narrowed. `slow` came 3.5 s later, and no client saw an error.

**Cause.** The leader found the port full within 2 s, and asked the other servers for a trial twice a second. They declined, since each had lately paused for over 50 ms.
That is meant: servers that are starved themselves [are no measure](../../design/slow-servers.md) of another. Meanwhile the port's queue grew until the link to the writer's gateway failed, so the first verdict was true too.

**Not changed.** The scenario demands that `slow` comes first, which needs a machine whose processes do not keep pausing.

**Cost.** None, as the product is unchanged.
