# A slow server gets no verdict, or a wrong one

Still open. The manual lists these among [the verdicts' limits](../docs/verdicts.md#limits). Each test is expected to fail, and did in 20 runs of 20. No fix was tried.

| test | fault | verdict |
| --- | --- | --- |
| `TestASlowDiskAmongModestOnesIsNamed` | One disk syncs in 400 ms, and the others in 20. | None |
| `TestADiskThatIsSlowOnlyForReadsIsNamed` | Every read of one disk takes 0.2 s. | None |
| `TestAServerBehindANarrowPortIsNotCalledDown` | One port passes 128 KiB/s. | `down` |
