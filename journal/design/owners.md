# Who may write to a volume

## The problem

Every block promise held, and file systems were still destroyed. The rule was "whoever connects last and writes, wins", and
with a real kernel that meant:

- `mount -o ro` on a second workstation replayed the journal, which is a write, and took the volume from the editor.
- A displaced writer that reconnected by itself was the newest writer again, and wrote from a stale cache.
- Two programs on one host counted as one writer, because multi-conn needed connections to be joined.

The takeover was also slow and incomplete. It sent an empty write to every unit: 11 CPU seconds for 131,072 units, and a unit
out of reach went on taking the old writer's writes. Shared units forgot writers by age, and so could forget a live one.

## Who decides

| option | outcome |
| --- | --- |
| A lease | Rests on clocks, and stops an editor whenever the managers are away. |
| Own at connection | `nbdinfo` or a backup would take the volume, or be refused it. |
| **Own at the first write, in the log, and keep it until an orderly disconnect** | Chosen. A first write waits for one log entry. Later writes need no manager. |

One number does two jobs. Whenever the owner's connection ends, the fence rises above every generation issued so far. That shuts the old
writer out, and also every client that connected while it could still write, so "nobody writes on the strength of an old read"
needs no state of its own.

A client of the owner's identity that returns becomes the owner only when it writes. Making it the owner at once would let a tool that only
looks free a mounted volume by disconnecting. [Clients that return](returning-clients.md) has the rest.

## How a fence reaches the units

These were weighed on paper. The last was built.

| option | why not |
| --- | --- |
| An empty write to every unit, as before | Grows with the volume, and must wait for units that are out of reach. |
| Only in the log's deltas | A primary that is cut off from the log never hears. Making requests wait for it would stall them under a cut. |
| In memory on both copies | Needs its own argument for each of restarts, seals and role swaps. |
| **Named by each later request, and put in the unit's writer table like a write** | Chosen. The table is already ordered, replicated, sealed and stored, so the disk format is unchanged. Deltas carry the fence too, only to refuse the old writer sooner on other units. |

The price is one synced record before a unit's first answer to a later writer. To spare a plain handover that, the log keeps two
horizons: the fence, and the one that later writers must name. The second rises only when a writer ends with a write unanswered,
or is fenced by someone else.

A shared volume's fence lists the writers that it spares, which is up to 32 KiB, so requests name it by its horizon alone, and a
primary that has not had it from the log says "busy". That can delay a new connection's first request, after a writer was fenced,
by the time that a delta takes. The list is also what lets a unit forget writers: it drops those that the fence refuses, and never
guesses by age.
