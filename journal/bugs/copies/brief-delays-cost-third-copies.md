# Brief delays cost third copies

**Settled** by [making the drop harmless](../../design/quick-drops.md), and not rare. **Found by** a developer (a model), [on virtual machines](../../design/the-work-of-a-lost-rack.md). In `TestBriefDelaysCostNoCopy`, five pauses of 70 ms cost five copies.

**Cause.** A unit that can spare a copy drops a late one at once, so that a paused server stalls nobody for over 100 ms. By then nothing tells a short pause from a long one.

## What failed

| the leader first waits for the server | copies dropped, in each of three runs | what broke, in one run |
| --- | --- | --- |
| For twice the longest silence that one has come back from | 1 | `TestAFaultAfterHiccupsPutsNoWriteOnOneCopy` and `TestTwoFaultsAfterAHiccupWaitAndLoseNothing`, which stage a second drop by a second pause |
| For 100 ms | 0 | Those, two more stories of pauses, and every paused case of `TestOneFaultIsBriefAndLeavesTwoCopies` |

So we found no wait that both sits out a first pause of 70 ms and keeps that bound. Learning would end the steady churn, but brings three copies' stalls near those of two, on just the machines that pause. Neither was kept.
