# Groups in access lists

With 9,000 volumes, an editor who left took up to 9,000 commands to shut out, and nothing said on which lists the name was.

## Where a group is resolved

| option | cost | outcome |
| --- | --- | --- |
| Gateways and servers keep the groups, and look members up. | Little memory. But a server's correction of a gateway that is behind, the look-up, the fences and the restore each need a second kind of date. | Not built. It is the way past the limits below. |
| The certificate names its groups. | CHAP names and networks have no certificate, and a removal would be a revocation. | Not built. |
| The command loops over the volumes. | Not atomic, and a volume made meanwhile is missed. | Not built. |
| The log writes the members into each volume's lists. | Members times volumes. | Chosen: no check of a request changes. |

A volume keeps its lists as they were given, beside the expanded ones. A change of a group is one epoch that changes every such volume, in the trash too,
with the fences and dates of `volume access`. The API shows the lists as given. So a script that reads and rewrites them keeps the groups, and a volume's backup
cannot bring a removed member back.

`BenchmarkChangeGroup` changes a group of 100 on 9,000 volumes in 38 ms on a busy machine, and each gateway's delta is 9.0 MB.
Hence the limit of 8 MiB of expanded names. How long a fleet of 400 servers and 120 gateways takes to hear such a change has not been measured.

## Three traps

- Empty lists open a volume. So lists that expand to nothing get the entry that matches nobody, a missing group is refused, and a group in use cannot be deleted.
- A tie between the lists lets a client write, so `--add-reader` would do nothing to a member of a group of writers. An entry among the readers is therefore left out of those groups.
- I first meant to keep groups only in their volumes' descriptions. A restore would then lose a group that no volume names, and a command would have to wait for every volume's catalogs.

## Restores

Every catalog has all the groups, up to 512 KiB, and writes them only when they or the nodes change. A restore takes the newest, and expands every volume again.
So a removal holds even if the volume's own servers never heard of it.

That expansion would undo a change that only a returning disk knows. So groups have their own record of what each restore did not see. A later restore takes the missed
change, or if the group has changed since, the members of both. To drop a reader can let it write, through a network of writers, so such a volume is closed instead.
