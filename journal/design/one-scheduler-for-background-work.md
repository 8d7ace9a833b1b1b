# One scheduler for a server's background work

## The problem

`Server.Start` began 19 goroutines, of 18 kinds. Each was a loop around a `select`, with its own channels, timers and way of ending. The same three patterns were written again and again: run when woken, rest after a run, and run every so often.
Nobody could see in one place what a server does by itself, or when. `Server` had grown to 252 methods. And with a dozen servers in [one process](one-process-for-each-machine.md), each idle goroutine is paid for a dozen times.

## The design

`base/chores` has those patterns once. A chore is a function that does one run, and a `Plan` that says when. It has a goroutine only while it runs. `server/background.go` is the list.
The scrub, the vettings, the kept files, a damaged store, the receipt holders, the hang detector, the judge of speed and the catalog's saver each keep their state in a type of their own.

`Server` has 223 methods, and no longer any channel. Two loops that polled, for kept files and for vettings, now sleep while they have nothing.

## One budget and one order, which we did not build

The review asked for those too. We went through the chores to give each a rank, and found that a queue between them would do harm or nothing:

| option | why not |
| --- | --- |
| A few workers for all chores, taken in order of rank | Half of them wait for the disk, some for minutes. A hung disk would take every worker, and the chores that find a hung disk would not run. |
| One worker for upkeep: repairs, then vettings, then the scrub | Vettings follow moves, and the pacer's rule is that no move may starve the scrub. A scrub's wait for a chunk would also hold up a repair. |
| A budget of bytes for all chores | It exists. The three that move data already pay `resync.Pacer`, under its ranks, as moves and merges do. |

So the scheduler decides only when, and the pacer how much.

## What is left

The watchdog's tick still sleeps inside its run, since it measures how late it is woken. A pass of the scrub is one long run. The deputy's log, the store and the keeper of shards have loops of their own, in their own packages.
