# Programs remember revocations, and nobody signs them

## The problem

A revoked manager or gateway never hears of its revocation, and a stolen one would not say. So commands and `attach` ask the others that they list.
Their word counted only if it came within 0.3 to 1 s, and each run began knowing nothing. One moment with the honest nodes down or cut off was enough for a liar, months after the revocation.
Two expected failures showed that. Two more showed that only the Raft roster knew who the managers are and were.

A design review (by a model) proposed one signed and numbered list of members and revocations, which any node may pass on and every program saves, in place of the vouching.

## Options

None of the rejected options was built. Each failed on paper.

| option | what became of it |
| --- | --- |
| The list, signed with the log's key | Rejected. Every manager has that key, and so has every backup of the log. A revoked manager could sign a list with a higher number that revokes the honest ones, and every program would save that. Changing the key at each revocation fails too: the old key must sign the new one, and the liar can sign a rival. |
| The list, signed by the authority | Rejected. `ca.pem` is kept off the nodes, and is often offline. A revocation would then need it, just when time matters. |
| Drop the vouching once a list is saved | Rejected. An old list is as valid as the newest, so a program must still ask. Vouching is also all that protects a new folder. |
| Save the union of all that was heard | Rejected. One false accusation would outlast its maker's removal from `cluster.toml`. A revocation from a lost history could never be corrected. |
| Let a saved list silence the accusers that it names | Rejected. Liars that were believed once would then be believed for good, even after an honest manager returned. |
| **Save each witness's last list** | Chosen. |

## The rule

**A witness's last word stands while it is silent.** Each command and each `attach` saves the list that a manager or gateway gives it, in a file with that witness's name.
Only that witness replaces the file, and the file counts only while `cluster.toml` lists the witness.

What a file says is what its witness could have said aloud, so it needs no signature, no number and no level. It works against the managers and gateways of dae66154 too.
A file only adds refusals. A false accuser can stop commands, as it could before, and is ended in the same way: take it out of `cluster.toml`.

The three other faults needed no list either.

- [A manager with no leader](../bugs/operators/a-manager-asked-nobody-about-an-operator.md) asks the other managers about its caller.
- [A node that hears no leader](../bugs/operators/a-node-never-found-the-new-managers.md) asks a neighbour for the managers' addresses, which the handshake then checks.
- [The log's state](../bugs/restore/restore-forgot-removed-managers.md) names former managers.

## What no list can help

A program can learn of a revocation only from somebody who knows of it. Take one that has met no honest node since the revocation, and now meets only revoked ones.
It gets the same bytes as in a history with no revocation, in which the other nodes are down. There it must work, or one dead manager or gateway would stop everything. So it works in both.
That leaves three cases, each with a test that is expected to fail.

- A folder that has run no command since the revocation, or cannot be written, and in which half of the listed managers lie.
- A workstation that has run no `attach` since, and reaches only the liar.
- A manager that is cut off from every manager that knows. It gives the revoked operator stale answers. Its `managers release` reaches only managers that know as little.

Short-lived certificates would bound all three, but by a clock, and would stop a cluster whose authority is offline.

The second case has a narrower remedy, which was not built. A starting `attach` needs the leader anyway, so the leader could sign its challenge with the key of its own certificate.
While `attach` serves clusters of level 8, a liar need only claim that level. The proof would help only a workstation that has noted level 9, and then missed the revocation. It becomes whole once level 8 is retired.

## Cost

A command asks its own manager the two questions that it asked only the others, at the same time. It reads one small file for each manager, and writes one only when a list has changed.
With three managers and no revocation, `volume list` took 35 to 39 ms before, and 28 to 34 ms after: no cost showed. Those are the medians of three alternate runs on three busy EPYC cores, with 0.7 s stolen.
A gateway's list costs an `attach` one synced file for each revocation. A start with a saved list looks its volume up twice, as one with a fresh list does.
