# Fixing bugs without stopping the cluster

## The problem

c42e6f0d promised that the next upgrade rolls, and can be undone until `upgrade finish`. Many of its bugs need a new rule in the log, a new field or a new stored format.
Nothing tested that its logs replay, and the only test of a roll went to a made-up later release.

## What we chose

All such fixes share one level, 7, which was raised before any of them. A fix that needs no level is preferred, since it holds from the first restart. Three checks guard the promise.

- 4,492 logs that c42e6f0d's own tests made must replay to the same states (`TestReleasedLogsReplayUnchanged`). Three failed at first with no fix applied: the state now has a map, whose order is not fixed. The comparison sorts it.
- A command that a test never encodes runs at its state's level. It used to run by the newest rules, in a state of any level.
- `TestALoadedClusterRollsFromTheLastRelease` rolls a lab from the real c42e6f0d, back, forward and through `upgrade finish`, under that release's `attach` and two QEMUs.
  Each release stores snapshots, clones and backups, which the other must read. In its first run no restart stalled `attach` for over 80 ms.

That test builds the release from an archive of its source, of 1.4 MB. Taking it from the repository's history would fail in a shallow clone or an unpacked archive.

## What the first fixes cost together

`causeway bench io --size 256MiB --duration 2s --loads read-4k,write-4k,write-1m` ran alternately, three times each, on an otherwise idle virtual machine with 32 EPYC cores. The figures are requests a second for each core.

| load | c42e6f0d | dd1bb91a | ratio of medians |
| --- | --- | --- | --- |
| Reads of 4 KiB | 26,428; 20,991; 20,869 | 20,477; 19,419; 20,607 | 0.98 |
| Writes of 4 KiB | 4,918; 4,168; 4,207 | 3,770; 4,244; 3,904 | 0.93 |
| Writes of 1 MiB | 364; 256; 244 | 233; 232; 248 | 0.91 |

The host kept the machine waiting for about 5 s in two of the later commit's runs, and for 1 s in two of the earlier's. So writes may cost up to a tenth more, but these runs neither prove that nor say which fix it would be.

## What the later fixes cost together

The same command, in the same way, with the lease, the wait for the managers and the new lines of limits:

| load | c42e6f0d | 91109a5d | ratio of medians |
| --- | --- | --- | --- |
| Reads of 4 KiB | 26,603; 27,237; 27,822 | 27,211; 24,156; 27,225 | 1.00 |
| Writes of 4 KiB | 4,952; 5,283; 5,629 | 2,709; 2,643; 2,650 | 0.50 |
| Writes of 1 MiB | 349; 325; 383 | 263; 269; 271 | 0.77 |

[The wait for the managers](../../docs/performance.md#guarding-against-snapshots) had already given 0.53 and 0.80, so all that came after it costs a few percent at most. This load has no only copy, and so does not time the lease.
