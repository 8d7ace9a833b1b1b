# Calls to the disk, and Go's monitor thread

## The problem

An ordinary system call wakes Go's monitor thread if that sleeps, and it then polls every 20 µs. It sleeps whenever the node is idle, so a lightly loaded server wakes it for nearly every request.
`io_submit` had to become an ordinary call, since it waits on a [frozen file system](../bugs/store/frozen-file-system.md). With 4 KiB requests arriving one by one,
the monitor and its futexes were then 18% of a server on a Zen 5. On the Xeon used below (Emerald Rapids), the monitor alone was 11%.

## io_uring, which we had planned on

A prototype had gained 1.09 to 1.26 on that load, with raw calls, since io_uring hands what would wait to a worker. The trial is the commit "Try io_uring for the store's reads and writes".
In its first runs, deep 4 KiB writes had medians of 62 and 367 ms, against 4 and 7 without it. The shared disk may have done that, but it sent us looking.

**Linux ends a ring's request on the thread that submitted it.** A thread that waits for a disk cannot be interrupted for that, and Go gives any thread any goroutine.
So a read or a commit waits for whichever sync of a checkpoint happens to run next on its thread. In the trial's benchmark a thread starts a 4 KiB read, and then syncs 64 MiB of another file:

| three runs | the read, ms | the sync, ms |
| --- | --- | --- |
| `io_submit` | 0.18–0.70 | 44–49 |
| io_uring | 35–51 | 43–51 |
| io_uring with `IOSQE_ASYNC` | 46–49 | 46–49 |

That is a stall of a frame, and on a frozen file system a read that never ends. There are two more faults, which we did not provoke. The source of one recent kernel shows that an inline write waits for a freeze.
And ext4, as far as we know, reads an uncached extent inside the submission. Either would hold a raw call, and so the whole server.

Ways round it, none built: every call that can wait goes through the ring too, which not all can; `SQPOLL`, which spins; or a thread that only submits, whose wake-up each request would wait for.

## What we chose: a monitor that never sleeps

With `GODEBUG=schedtrace=N`, the runtime never puts the monitor into the sleep from which a call wakes it. It settles at one look every 10 ms, and still takes a processor back from a call that waits.
The server's systemd unit and the lab set the largest N. No call is raw that was not, and no more writes are asynchronous, so a freeze and the folder's lock are as they were.

With a real file system frozen under load, the server was `disk-hung` and never `down`, in two runs of two.

The price is that a call which waits after all holds its processor for up to 20 ms. So:

- Opening, renaming, removing, truncating, allocating, punching and syncing a folder now give the processor away first.
- Writes into the cache, and submissions, keep it only while none has lately taken over 2 ms.

These are µs of servers and gateways for each request, as medians of five alternating runs on four cores of a busy machine.

| load | before | after | ratio in each round |
| --- | --- | --- | --- |
| 4 KiB, 70% reads from disk, 500 a second for each server | 303 | 253 | **1.19** (1.13–1.23) |
| 4 KiB reads from disk at depth 1 | 200 | 187 | 1.01 (0.89–1.24) |
| 4 KiB writes at depth 1 | 772 | 815 | 0.95 (0.79–1.12) |

The monitor fell from 11% of a server to 1%. An idle server went from 0.45% of a core to 0.50%.
With the machine's load at 170, the first row gave only 1.04 for the variable, 1.06 for io_uring and 1.04 for its workers.

## What the monitor costs

- It rests on a side effect of a documented switch. A Go that drops it loses the gain, and nothing else.
- Go prints one `SCHED` line every 24 days, and at the start on a machine that has been up for longer. That line is not JSON, and a full pipe would hold the server until it is read.
- A server that is started by hand lacks the variable. It could execute itself again to set it, but we preferred a line that an operator can see.

## Staged writes without a thread

A staged write gave its processor to another thread. `io_submit` for those had [saved only 3%](store-cost-of-a-write.md#what-did-not-help) on a busy machine, and a profile there shows little.
But on a quiet machine it gave **1.11** (1.09–1.13) for 1 MiB overwrites, and 1.06 in all, [by switches](work-for-each-core.md#each-lead-alone). The busy Xeon gave 1.09, in one run.
Probably each hand-over moves the server's loop to a core with cold caches; we did not measure that. A kernel thread now runs the sync, and its time is not counted.

Those figures are the trial's. The product adds three rules, and was not timed there again:

- Such a write can outlive a killed process, so each data file has the lock that the journal has.
- Only one submission at a time keeps its processor, or a freeze would hold that for 20 ms for each write.
- A disk that has lately been slow gets threads, as before.

**Writes onto holes gain nothing.** With `RWF_NOWAIT`, ext4 refuses a write that must allocate, and it takes a thread. Without the flag, the server would wait for the allocation.
Free slots are [now allocated ahead](allocating-ahead.md) of a stream.

On ext4, 15 rounds of power cuts and 16 of disk errors lost nothing. Two earlier runs ended with the test's file system still read-only after it was mounted again, as one had before this change.
We take it that another program's mount namespace kept it alive. The clean runs had a namespace of their own.
