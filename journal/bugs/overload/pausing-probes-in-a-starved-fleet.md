# Pausing routine probes does not start a starved fleet in time

Still open. This follows [the earlier work](starved-fleet.md) on a bug that an independent tester (a model) found.

**How it shows.** In `fleet-never-serves-after-power-cut`, 120 servers and 36 gateways start at once on three cores, and clients get `EIO` for about a minute.

**The attempt.** A node that starts dials every link that it monitors, whether or not a request needs it. In a scratch build, a starved node made no routine visit or sweep in its first 30 s.

| | first answered read, s | service is whole after, s | most memory, GiB |
| --- | --- | --- | --- |
| Unchanged | 41 | 76 | 4.3 |
| No routine probes | 10 | 56 | 3.7 |

Each is one run, and the script looks every 5 s. Jobs of low priority shared the cores, which may be why both are worse than the 30 s measured earlier.

**Why it was not kept.** Clients still got `EIO` for 55 s, and one run cannot tell that gain from noise. The managers would also lack those links' cells for half a minute.

**Next.** Repeat it on idle cores, and let a server and a gateway share one connection.

**Cost.** None, since no change was kept.
