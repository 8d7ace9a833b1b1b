# A full server was named only after a timer

**Found by** CI on a busy machine, in `mend-copy-that-does-not-fit` once more: 15 s after the server had stopped
growing, `status` had no note at all. [The earlier fix](late-progress-restarts-a-stall.md) was in place.

**How it was traced.** A patched build printed every report, and a patched scenario every change of the notes. The labs
ran on an ext4 loop device.

| the disk | runs | from the last growth to the note |
| --- | --- | --- |
| Untouched, four labs on two cores | 4 | 10.7 to 12.2 s |
| Capped at 200 MB/s for six labs | 6 | 10.5 to 12.3 s |
| Frozen for 1 to 5 s, every 2 to 6 s | 14 | 9.3 to 14.0 s, and once over 15.3 s: the failure |

**Cause.** In the failed run the disk froze for 4.7 s just as the server filled. Its used space already counted the last
seven chunks, but they were synced only when the disk woke. What the copy had left fell from 71 to 64 MiB 5.5 s after
the growth had ended. That is true progress, so the wait for a stall rightly began again. But `status` said nothing of
a copy until it had stalled for 10 s, although the server had been reporting all along that it was full.

**Fix.** `status` names a server as soon as it reports a full disk while a copy on it is behind (`policy/stalls.go`).
No timer takes part. The wait for a rebuild elsewhere is unchanged, since a copy may still fit in the server's margin.
On the freezing disk all 14 runs then held, and the note came at the latest 0.7 s after the server had filled. The scenario is
unchanged.

**Wrong guesses.** The first trace blamed reports that stopped while the disk was frozen, in 3 runs of 10. That was the
patch's own doing: it printed to a log on the frozen disk. Counting chunks as progress when they are sent would also
have hidden the delay, but the earlier entry shows what that costs.

**Test.** `TestAFullServerWithACopyBehindIsNamedAtOnce`. The scenario no longer depends on the stall's timer, which
`TestProgressIsReportedWhenItHappensAndOnlyThen` and the `stalled` transcript cover.
