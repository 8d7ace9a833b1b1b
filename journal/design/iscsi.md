# An iSCSI target, and who an initiator is

**Problem.** Windows and macOS have no NBD. No Go target was fit to use: gotgt's backend is synchronous, and its resets do nothing. So the target is written from RFC 7143, SPC-4 and SBC-3.
Trials with Linux's own targets behind a paused relay had shown an abandoned write landing on a later one in 8 of 8 runs, so that was the property to design for.

## Who an initiator is

A tag names one cache, and no goodbye clears it. But a workstation keeps its initiator's name for life, and must be able to have a volume back from a colleague.

| the tag is | what goes wrong |
| --- | --- |
| The initiator's name, as a plain tag | Every hand-back needs `volume readmit`. |
| The name and the session's ID (ISID) | libiscsi draws a new ID when it reconnects with its cache, so an outdated cache would write. An initiator that counts its sessions can have the same ID after a restart. |
| The name, with a new mount at each login | A reconnection is a login. It would declare its own cache over. |
| **The name, with a mount that never changes** | Chosen. The log already has the rule: a mount ends with its goodbye, and outlasts a lost connection. |

So a logout that closes the session ends the cache. That is true of an operating system's initiator, which removes the disk. One that closes only the connection counts as a loss.
It is not true of QEMU, which logs out when a guest is saved. So that maps onto the two other kinds of client: the bare name, which every `qemu-img` has, is no tag, and any other is a plain tag.
QEMU was first known by its default names. But `initiator-name` is the usual way to run it, and real QEMU with a workstation's name then wrote from an old cache. Its bytes do differ:
libiscsi marks its session's ID as random, and the initiators of Linux and Windows put their maker's number there. So the ID's type decides, and is part of the tag, since a guest may have its host's name.
The log has no new case.

What it costs:

- A cache above a system's initiator that outlasts its logout, such as a saved guest's on the host's disk, is not found out. Its bytes are those of a workstation that has its volume back.
- A system's initiator with random IDs needs `readmit` for each hand-back. Those of macOS may be such: none could be run.
- A workstation that loses a session and never writes again is outdated by the next writer, and a restart does not clear that. It needs `readmit`. If it was the owner, a later session frees the volume only if it writes.
- Two sessions of one name are one cache. Multipath needs more than this.

## Aborts

| option | why not, or why |
| --- | --- |
| Give each request a flag, and answer the abort at once | It needs a change to the dispatcher and the numbering, and the write could still land after the answer. |
| Answer once the export has finished the write, even with a failure | Built first. The numbering's barrier guards only the same session's later writes. With the gateway cut off for 25 s, TCP delivered the write after the answer: over a colleague's on a shared volume, and after it had been read as absent on any. |
| Repeat a failed write until it lands, and answer then | It could land on a write that was sent while the abort waited. |
| Hang up after every failure | An aborted first write fails without having been sent, and that is common. |
| **Answer once it has landed, or was never sent. Otherwise hang up** | Chosen. The next login fences the session. The answer can take the deadline. An initiator that loses patience drops the session, which comes to the same. |

An abort is immediate, so it can overtake its command. The command's number is then counted as received. Each R2T has a transfer tag of its own, so late data does not reach a task that has the same task tag.
A session that was given up needs no table for reinstatement: the next login has the gateway ping it, and fence it after 2 s of silence. A fenced write needs an answered ping, which no relay can give.

On a shared volume that was at first untrue: only the new session's first write fenced the old. The test passed 19 times in 20, because a gateway mostly resets a connection that holds a cancelled write.
Otherwise the aborted write landed on a colleague's. A login now fences its initiator's sessions that show no life.
QEMU's was at first left out, since the silent one may be a migration's source. But that left the same wrong answer, and the target's first write would fence the source anyway. A source that is silent for 2 s may now get an error.
That still left [three ways](../bugs/owners/a-write-outlived-its-initiators-next-login.md) for the write to land.

A write that got `BUSY` is like any failed one: it can still land on *another* client's write to a shared volume. So can one whose session was lost, until its initiator has logged in again.
Random histories of logins, aborts, paused relays, cuts and restarts (`sim/initiators`) check the rest.

## Memory

NBD stops reading when memory is short. iSCSI cannot: the data that would let a charged write finish may be behind the command that waits, and so may pings and aborts.

| option | why not, or why |
| --- | --- |
| Charge a whole window of 64 KiB commands at each login | That is 8 MiB for each idle session. |
| Drop the immediate data, and ask for it again | That is recovery level 1. |
| `TASK SET FULL` whenever a charge fails | A deep queue of large writes meets its connection's 64 MiB in ordinary use, and QEMU repeats a command only a few times. |
| Queue the command, and keep its immediate data in a pool of 128 MiB | Built first, as in 4cb8ab0a. `TASK SET FULL` was left for when that was empty too. |
| **The same, but a login sets its window's part aside, and agrees to only as much immediate data** | Chosen. Nothing is refused. A client that withholds data is evicted like one that stops within a write. |

In the first design, 24 stopped sessions with full windows emptied that pool, and were not evicted while others still got their reserve. Beside them, QEMU's 1,000 writes of 1 MiB at depth 64 did not end in 70 s, where NBD took 2.7 s. There were two causes.

- **QEMU repeats a refused command ever later,** and keeps its depth. So a refusal was made to narrow the window to the tasks that have memory. With that alone, the same run took 2.6 s.
- **The refusal was sent before the command's data had been read.** libiscsi then seems to free the PDU that it is sending: the gateway logged PDUs that were cut short or too long, and 2 of 18 shorter runs took 22 and 63 s. With the data read first, 36 runs logged none, and the worst took 9 s.

A window's end cannot move back, so up to 128 more commands could still be refused. At depth 5 one of them was refused 6 times, and QEMU gives up at 8.
A small share for each session, or evicting stopped ones, would only make that rarer. The wrong guess was that every session needs 64 KiB of immediate data.

Now the first 7 sessions that may write get 64 KiB, the next 128 get 4 KiB, and later ones none. The refusal and the narrowing are gone. If an initiator leaves those keys at their defaults, the target offers them itself.
Beside 24 stopped sessions, QEMU's 250 writes of 1 MiB took 0.5 to 0.8 s, at depths 5 and 64. The price is a round trip for a write that no longer fits.
These are `qemu-img bench`'s µs a write on loopback, in 3 or 5 runs on a very busy machine. A real network adds its own round trip.

| write | 64 KiB immediate | 4 KiB | none |
| --- | --- | --- | --- |
| 4 KiB, depth 1 | 1,143 to 1,435 | 895 to 1,287 | 1,202 to 2,148 |
| 16 KiB, depth 1 | 1,192 to 1,439 | 1,284 to 1,464 | 1,352 to 1,527 |
| 16 KiB, depth 32 | 153 to 186 | 126 to 153 | 122 to 140 |
| 64 KiB, depth 1 | 2,132 to 2,532 | 2,095 to 2,768 | 2,172 to 3,862 |
| 1 MiB, depth 8 | 2,412 to 5,200 | 2,288 to 4,336 | 2,232 to 2,688 |

Why large writes were quicker with none was not traced.

`InitialR2T=Yes` leaves immediate data as the only kind that comes unasked. A limit of 4 MiB keeps every command within the budget's reserve.

## CHAP

A list of secrets in the log would need a command, a format, backups and restores. Instead a secret is the HMAC of its user name under one key, and the name carries the last revocation, as a certificate does.
So access lists and `credential revoke` work unchanged. The price is a key file on every gateway, and secrets that do not expire.

## What failed

- **Through `attach`, a login after a paused relay was write-protected.** `attach` took any local connection that had not closed for alive. It now fences a silent one of the same tag.
- **A write and a logout, both held in a relay, took the volume from the next session.** A goodbye lets a fenced write be repeated, as NBD needs. No write was lost, but the next session's first was refused.
  Dropping aborted writes from the gateway's claim did not help, since a repeated piece does not know its request. A logout with writes under way now counts as a lost connection.
- **The first test with a relay passed with the ping removed.** Once a later write has landed, the log refuses the old session anyway. The ping matters before that, and a second test fails without it.
- **The extraction first cost NBD 6 to 10% on small requests.** A fifth field in the charge probably kept it out of registers. With four again, the cost is gone.
- **The fuzzer hung within 13 s.** A queued task waited on a mutex that the reader held in the middle of a PDU, which stops virtual time. It also held its memory where eviction did not look. Both are mended.
- **`iscsi-test-cu` first failed four tests.** Three were ours: `WRITE SAME` with no data, an `UNMAP` limit of 1 GiB, and a read that is flagged as a write.
  Of its 230 tests, 103 skip all or part of their work, and `GetLBAStatus.UnmapSingle` still fails. It asks about sector 9, and wants an answer that starts at 16. QEMU's driver gives `EIO` for any answer that starts elsewhere than it asked.
  Dropping the command would turn the failure into a skip, and make every copy read its holes.

## Speed

On a machine that was busy with other work. NBD's server and client on one core, with a backend that does nothing (`BenchmarkLoopback`), in CPU ns a request. Each cell is the median and the worst of 24 alternating runs.

| request | before the core | with it |
| --- | --- | --- |
| Read 4 KiB, depth 1 | 10,400; 14,059 | 10,018; 14,354 |
| Read 4 KiB, depth 32 | 1,436; 1,900 | 1,439; 1,845 |
| Write 4 KiB, depth 1 | 10,302; 14,227 | 10,776; 14,732 |
| Write 4 KiB, depth 32 | 1,394; 1,902 | 1,388; 1,954 |
| Read 1 MiB, depth 8 | 242,635; 311,541 | 239,354; 340,963 |
| Write 1 MiB, depth 8 | 303,914; 396,214 | 312,269; 395,249 |

A gateway's CPU µs a request under `qemu-img bench`, in a lab on three cores, in three alternating runs:

| request | NBD | iSCSI |
| --- | --- | --- |
| Read 4 KiB, depth 32 | 10.2 to 11.1 | 9.5 to 10.5 |
| Write 4 KiB, depth 32 | 13.5 to 16.0 | 12.5 to 15.0 |
| Read 1 MiB, depth 8 | 510 to 565 | 515 to 550 |
| Write 1 MiB, depth 8 | 780 to 870 | 800 to 820 |

[Later runs](client-segments.md#what-it-costs) also have iSCSI no dearer than NBD.

## Stalls through `attach`

The guest ran open-iscsi, two `attach` and two editors on one emulated processor. Each figure is the longest direct 4 KiB request, in ms, in two runs. Each gateway had each fault in turn, so about half hit the spare.

| fault | first run | second |
| --- | --- | --- |
| None | 167 | 209 |
| A server cut from the gateways | 206 | 206 |
| A gateway cut from the servers | 198, 214 | 881, 256 |
| A gateway paused | 193, 254 | 216, 366 |
| A gateway killed | 475, 251 | 223, 170 |

No session was lost. The emulator's own stalls hide anything near 42 ms, so this shows only that no initiator's time-out is involved. The 881 ms was not traced.

## Not built

[Multipath](multipath.md), and a unit that mounts over iSCSI. [Windows and macOS](attach-on-windows-and-macos.md) have their own entry.
