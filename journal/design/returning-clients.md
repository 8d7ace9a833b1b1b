# Clients that return

## The problem

A connection that had opened a volume before another wrote could not write. But NBD has no session, so a client that reconnected was a new one, with its old cache.
Stock QEMUs with default settings showed it:

- A guest opened an image, another identity wrote and left, and the guest's gateway restarted. The guest then overwrote flushed data.
- A released guest wrote into a new volume that had been given its volume's name.
- Two guests on one host were one identity. After one killed gateway they corrupted an image in turn.

The opposite fault came from the same root. A connection of the owner's identity took the owner's place as it opened. So `qemu-img info`, run while the owner's
gateway was paused, left a running guest read-only for good.

## What the log remembers

| option | why not |
| --- | --- |
| Refuse every identity that has lost a connection | Each restart of a gateway would need an operator. |
| Remember it only if it had written | The first guest above had only read. |
| Have gateways report lost connections | The gateway that dies is the one that knew. |
| **List each writable connection before it can read, and mark the others at each first write** | Chosen. A goodbye removes the entry. |

The list, `roster`, goes by name and not by volume, because clients reconnect by name. That made deletion free of special cases: nothing is copied to or from the trash.
An entry notes which volume outdated it, so one machine can run fio, delete, create and run fio again.

A marked connection whose end nobody has reported may be the very client that is returning, so it is asked for life first. A handshake that failed must not count as a lost
connection, or an outage would outdate clients that never saw the volume. A gateway keeps each connection until the log knows of its end, so it can disown an entry that it does not know.

The price is a log entry at the end of each writable connection, and that a tool which never says goodbye, like fio, needs `readmit` once another identity has written.

## Tags

Nothing can tell two plain clients of one identity apart, so they must name themselves. The export's name is the only thing that every client can set.
The slash stays in the identity even without a certificate, so that a tag never passes for a certificate's name. An empty tag is refused, since it is most likely an unset variable.

## `attach`

It used to pass the last writer's token on to any new process, in case that was a kernel device being reconnected. It did not record who had read under a borrowed token,
so such a program could return after another had written. And a new guest inherited an old one's guilt: it stayed read-only after `readmit`, until someone removed a file.

Recording the borrowers would have mended the first only. Borrowing protected a kernel device only after an operator had released the volume, which bars it anyway. So each process now has its own
token, and two flags and their rules are gone. A client on a port has no process to go by, and is left to the roster. Keeping processes in the log too would have removed the file,
but each crashed host would have left entries that nobody could safely clear.

A copy of a first registration, delayed by a paused gateway, could list a token afresh, and being listed excused it from the check. Now only being the owner does.

## A connection that only looks

A returning client was listed as the writer at once, so that no second program could write first while its mount sat idle. That is also how a backup took a guest's place.
Now only a write lists it, and tags protect the idle mount. A fence that was raised on suspicion is harmless, because a plain connection takes a new generation as `attach` always could.
It must first prove that its client still has it open: the fence may have come from that client's own next connection.

That made it cheap to guess wrong, and so allowed a quick guess. A client whose gateway had lost power waited 2 s for that gateway's answer. Now the wait ends when the link
finds the silence unexplained and the gateway's kernel accepts no connection within 60 ms. A gateway that was only paused still got 2 s, since its clients are waiting for it.

From the new connection to its first write's answer, on a lab of real processes, three times each for an owned and a shared volume:

| the old gateway | before | now |
| --- | --- | --- |
| Cut off from every node | 2,021 to 2,051 ms | 97 to 114 ms |
| Killed | 310 to 320 ms | 32 to 38 ms |
| Paused | 2,030 to 2,107 ms | 2,029 to 2,169 ms |

The price: under a cut that leaves two gateways no quick path, a second client with the owner's own identity gets a writable export sooner than it did.

A paused gateway now gets 120 ms, but only where the owner's own identity returns. We went through what a wrong guess costs, and elsewhere it is more than time:

| who asks | a wrong guess would | it waits |
| --- | --- | --- |
| The owner's identity | Give the owner a new generation. | 120 ms |
| Another identity | Give it a read-only export, although the owner's goodbye was in that gateway. | 2 s |
| An identity with an outdated connection | Count that one as lost, and so make the identity read-only. | 2 s |
| A later connection to a shared volume | Fail the earlier one's writes in flight. | 2 s |

Even the first could give an `EIO`: a fenced write was not repeated if another to the same bytes was open, in case it had landed unseen. But a write that was sent once and refused has not
landed, and the link can tell that, so it is now repeated. We meant to do the same on shared volumes, and so shorten their wait too. That would lose data: a client that turns
to another gateway and leaves its first connection open is protected only by that `EIO`. `TestAWriteLeftInAPausedGatewayNeverLandsOnALaterOne` has the story.

`INFO` must give the flags that `GO` will. Any answer that does not register can be overtaken, so `INFO` opens the export, and keeps it until the next option. It now needs a leader.

## A migration before the first write

A live migration's target was refused only once the source had written. Before that both were candidates, and if the source then wrote, the target's guest got `EPERM`.

| option | why not |
| --- | --- |
| Refuse a second connection with the same tag | A tool that looked with that tag would keep the guest from starting, or from reconnecting. |
| Let a connection that has read nothing follow the last owner | QEMU may read a disk as it starts, and its source stays connected after the guest has moved. |
| Hang up on the target at the source's first write | QEMU would reconnect, and nothing says that the migration would stop. |
| Own at the first read | The target may be the first to read. |
| **A name that says that the client will write: `VOLUME/TAG/own`** | Chosen. NBD has no other way to say it. To the log it is a first write, so no rule changed. |

The claim is a call of its own, and not part of the registration: a late copy of that would own the volume for a client that had left. And a handshake that fails after its claim counts as a lost
connection, since the claim has taken the place of the client's earlier entry in the roster.

## Whether an owner is connected

Nobody reports the end of a workstation that dies. Asking every gateway at `volume show` would cost a second whenever one is cut off, and could not say since when.
Their reports already list the attached workstations, and now also the plain connections whose keepalives go unanswered. The leader notes when an owner drops out of them, or its `attach` has no writable client.
A new leader starts that count again, so the time that it shows can be too recent.

## Many first writes at once

Each first write waits for the log. When 900 clients wrote together, each to a volume of its own, the slowest waited 102 to 171 ms on a lab that had three cores for its twelve nodes.
Before volumes had owners it was 52 to 81 ms. The time was processor time, not the log's sync: a call, an entry and a decision for each, and after 60 ms a second call to every other manager.

Writing before the log answers is not safe, since the claim may be refused. So a gateway now sends the claims that arrive during one call together in the next, as one entry.
Taken in turn on a busier machine, the leader's processor time for the burst fell from 77–112 ms to 32–71 ms, and the slowest write from 182–264 ms to 131–223 ms. In another three pairs of runs it
was 186–246 ms against 164–222 ms. That is a fifth at best, and still about twice the time without owners.

We then measured each process. Over a second write by the same clients, the burst cost the managers 50 ms of processor time, the gateways 15 and the servers 50. The servers' part was the
news of the owners: deltas, the report after each, and the catalogs. Putting off only the catalogs' save gained nothing that showed. So a manager now holds that news for 100 ms, unless it has other news for the server.
In twelve bursts each, taken in turn, the slowest write took 51 to 123 ms (median 75), against 66 to 140 (103). A second write took 36 to 75 (51). The price is that a new owner can take 0.3 s to reach a catalog, and not 0.2.
What remains is the three managers' work on the entries, which here shares the three cores. A client that opens `VOLUME/TAG/own` has no claim left to make, and its first write is like its second.
