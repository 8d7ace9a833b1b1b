# Finding out a process that was put back with its memory

## The problem

A machine that is put back to a snapshot of its memory runs on. Its process never starts again, so no check of an old disk applies. Two known issues followed:
[a server served old data](../bugs/copies/put-back-with-its-memory.md) to any gateway with no receipt, and [a workstation wrote from its old cache](../bugs/owners/writer-put-back-with-its-memory.md) to units that it had not written since.

Both entries said that no fix is possible, and both looked only at the units. The peers on the links know: a gateway hears from a workstation every 0.4 s, and a manager from a server every second.

## The rule

Each write to a connection starts with the sender's count for that peer, under a MAC that only the sender can make, and with the highest count that it has had from the peer.
A process that is shown a count of its own which it never issued has another history, and stops. `seal/counts.go` has the argument, and `link/putback.go` says where counts are shown.

A node exits as in a crash, and its next start treats the disk as possibly old. `attach` stays up and fails every request: if it exited, systemd would start another, and QEMU would reconnect with its old cache.

## Options

| option | what became of it |
| --- | --- |
| The boot ID | It returns with the memory. |
| The VM generation ID | Linux does not show it to programs, and not every hypervisor has one. |
| A jump of the clock | No proof, and it need not happen. |
| A plain count, which the peer reports | Any one peer, or any client credential, could stop a process by naming a high number. So counts are signed. |
| "Stop if the count is ahead of mine" | A process that was put back goes on writing into its dead connections, and soon passes the forgotten count. |
| Count what was heard, not what was sent | That cannot grow on a dead connection, and is exact for a server. It misses a workstation's last write, since nothing follows the reply. |
| A salt in each count, and a window of 64 | Chosen. The salt tells two counts with one number apart, and the window bounds the salts to keep. |
| Counts in greetings only | The first design. It misses a second lane that was idle meanwhile, and a sealed detour: neither has a handshake. |

## What each part gains alone

Each was taken out in turn, and these tests then failed.

| part | without it |
| --- | --- |
| The count in a greeting | A workstation's first write lands, ahead of the reply that would have stopped it. |
| The count in each write | A server answers on a connection that was idle since the snapshot. |
| The count in an echo | A gateway's calls are served through a sealed detour, which opens with no round trip. |
| Each write names the one before it | If both histories wrote equally many bytes and records, TCP and TLS accept the next write. Requests of 4 KiB all have one size, so that is not far-fetched. |
| Turns for workstations, as for nodes | A write lands through a connection that the forgotten history had left. |
| Asking the former gateways first | Its gateway has restarted and remembers nothing, and the write lands before the spare is asked. |

On a real guest, with `attach`, the kernel's NBD client and QEMU's `savevm` and `loadvm`: b302a5a5 acknowledged and stored the write from the old cache. Now it fails after 0.3 s, and nothing is stored.
A guest that is only saved writes on. A server in such a guest exited, and its next process joined. Reads from copies that were put back were tried only in the simulation, where a fork of their links plays the forgotten history.

## Keys and nonces

A process that is put back repeats its streams' serial numbers, and forgets which it has accepted. A relay would have seen two streams under one key. So each sender now starts its records with a salt of its own.
Go's generator keeps its state in the process, so the time is mixed into those salts and into body keys.

A connection that is open at the snapshot goes on from its old record number, in TLS too. Only a fresh key for each record would prevent that, and it was not built. That guess was wrong: a [nonce made from the text](../bugs/links/nonces-repeated-after-a-snapshot.md) does.

## Cost

66 bytes and about 0.25 µs for each write to a connection, for both ends together (`BenchmarkCounts`, on a busy machine). A batch pays once.
`BenchmarkRead`, five alternating runs on three busy cores, in µs of CPU for each call:

| | before | after |
| --- | --- | --- |
| 4 KiB, one at a time | 12.7 to 15.8, median 14.4 | 13.7 to 15.2, median 15.0 |
| 4 KiB, 32 at a time | 4.1 to 5.2, median 4.8 | 4.3 to 4.9, median 4.6 |
| 1 MiB, 8 at a time | 774 to 879, median 849 | 736 to 897, median 796 |

The first version put counts on bare pings too. That took an idle watch from 1,080 bytes a minute to 5,040, and `TestLongPollIsCheapAndNotSilent` caught it.

A workstation that meets a new gateway makes one or two more handshakes. If its gateway and its spare both fall silent at once, it reaches a third about 20 ms later.
That wait grows with the time that the new handshake took, and at first had no bound. A gateway that was paused for 5 s during the handshake, beside a former one that stayed paused, held `attach` up for 20 s more.
It now ends after 250 ms (`TestAWorkstationSoonGivesUpOnItsFormerGateways`).

## What remains

- Until it meets a peer that remembers, the process cannot differ from one that was never put back. `TestCopiesThatArePutBackWithTheirMemoryMeetNobodyWhoRemembers` shows that.
- A peer keeps only the highest count. If the forgotten history had under 64 writes, a higher count that arrives on a connection that still works can replace the proof before it is shown. That was [mended later](../bugs/links/a-higher-count-hid-a-snapshot.md).
- A guest behind a plain NBD connection has no link, and so no count. [An attempt](../bugs/owners/a-guest-put-back-and-a-new-address.md) failed.
