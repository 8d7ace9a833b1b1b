# The leader places copies, and the log checks them

The allocator ran inside the log's state machine, so every manager ran it again at every replay. Any better choice, be it three racks, bytes or
stripes, would have moved the units of old entries, unless each version of the allocator was kept for ever.

Now the leader runs it, and the entry carries the servers (`Command.Placed`). The log checks their number, that each may take copies, and that
their racks differ. The old allocator is frozen in `format5_allocate.go`. The live one's whole choice is `bid.beats`.

## A choice that is out of date

The state can change between the choice and its entry: a server is marked down, or another command grows the volume.

| option | why not, or why |
| --- | --- |
| Store it anyway | A new unit would count a current copy on a disk that is declared lost. |
| Refuse, like any command | The refusal is kept under the request's key, so the operator's repeat would fail too. |
| **Refuse, keep no answer, and have the leader choose again** | It tries five times. An accepted loss needs no retry: its second copy falls back to an old holder, and a move replaces that. |

## Commands that come together

A choice does not see the units of commands that are still on their way, so a burst would put every volume on the same two servers.

| option | result |
| --- | --- |
| One allocator for each command | Every one of 30 volumes that are placed together gets the same choice. |
| One such command at a time | Tried first, on the guess that nobody creates volumes that fast. The test of a burst failed: 2,000 volumes took 4.6 s of virtual time, a commit for each. |
| **Commands in flight share an allocator, which counts its own choices** | The burst passes, and 30 volumes give each of 6 servers 9 to 11 copies. It is made afresh when none is in flight, each second, and when the set of working servers changes. |

## Any number of copies

Each further copy is chosen against all that stay. Each new partnership beyond ten counts against a server, as before. A server's share of
leads is one in N: each copy counts minus one, and each lead N. With two copies the policy's transcripts are unchanged.

| racks, servers, units of three copies | copies on a server | leads | partners |
| --- | --- | --- | --- |
| 3, 6, 96 | 48 | 16 | 4 |
| 4, 30, 3,000 | 299 to 302 | 99 to 101 | 10 to 11 |
| 20, 400, 1,200 | 8 to 10 | 2 to 4 | 8 to 12 |
| 20, 400, 30,000 | 224 to 226 | 73 to 76 | 10 to 12 |

An entry grows by a few bytes for each new unit. The second copy after an accepted loss now also avoids full and ailing servers, as the leader knows those.

[Placing by bytes](placing-by-bytes.md) has since replaced the count of copies, and the ten partners.
