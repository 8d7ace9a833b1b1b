# Link health as a pure core

## The problem

`link.Peer` had 122 methods, and mixed the rules that judge a link with locks, timers and sockets. A rule could be tested only through whole nodes, and the guesses at
[whether a silence is a queue](overload.md#the-special-cases-to-delete) were spread over five files.

## Options

| option | result |
| --- | --- |
| A step function from a full reading of the kernel's counters to a list of actions | Rejected on paper. Each reading is a system call, and most looks need none. Which ones are taken, and when, is part of the rules: `AckWatch` dates a wait from its first reading. |
| Move the steering and the dials too | Not done. They open and close connections at every turn, and the overload design will change them. |
| **A core that is told the time and the events, and reads counters through an interface** | As `replica` has its `Host`. The rules moved unchanged, and take the same readings. |

`Peer` now has 97 methods, and `link` went from 7,226 lines to 6,513. `health` has 1,113, so the whole grew by 400 lines: interfaces and accessors.
Two records are atomic, because lanes and links share them: `PathQueue` and `PortQueue`. Both are on the list to delete.
The core runs at ticks, pings and pongs, and not for each call. `BenchmarkRead` ran five times for each build in turn, on six cores of a busy machine, and shows no loss:

| reply | before, µs | after |
| --- | --- | --- |
| 4 KiB, depth 32 | 4.8 (4.3–6.1) | 4.2 (4.0–4.7) |
| 1 MiB, depth 8 | 531 (512–692) | 549 (491–553) |

## What the transcripts showed

They record the rules as they are. Two results surprised us, and are left alone:

- After a busy link's cut, the peer is suspect at 20 ms but `Mute` only at 90, twice `DelayedAck`, if nobody asks the kernel sooner. In a node the steering does ask.
- A link that once had a queue of 300 ms is called cut after 5 s of total silence, against 0.3 s. That is the price of the guesses.

The transcripts drive one direct connection. Detours, and outages with no connection, are tested only in `link` and the simulation.
