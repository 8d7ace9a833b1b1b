# Failing clones, full volumes and dead or blamed servers were shown as well

An independent tester (a model) compared the page and the commands with what its clients got.

| shown | cause | fix |
| --- | --- | --- |
| A clone that gave `EIO` was "healthy", and in no verdict or incident. | A unit was judged by its own copies alone. | It also counts as its parent's unit does, through all ancestors. After an accepted loss it counts as incomplete. |
| A volume that got `ENOSPC` was "healthy". | Only a client's errors of the last 3 s showed it. | A volume counts its units on full servers. |
| A gateway's verdict had "Volumes: none". | They were looked up by the verdict's servers. | They come from the log's writers and the gateway's last report. |
| No view gave more than six of a verdict's volumes. | Each cut the list short. | The page shows 50, and `explain` all while the verdict stands. |
| A server that had been dead for 40 s was `up`. | The leader aged reports only in the planner's steps, which wait for the log, and the managers' disks were full. | Operators' questions judge ages by the present time. |
| A blamed server was a green "up". | No state stood for that verdict. | The state `blamed`. |
| After the managers restarted, a dead server used "0 B". | A missing report was read as an empty one. | `use_unknown` beside each such sum, shown as "unknown" or "at least". |
| The line under the matrix went stale, and the header named a dead leader. | Neither was worked out again. | Both are. |
| The link for `s1` gave eleven machines. | Links used the search box, which takes parts of words. | They search for `name=s1`. |

## Tests

`TestACloneIsSaidToBeUnavailableWithItsParent`, `TestAClonesCloneIsSaidToLackWhatTheFirstParentLost` and `sim/operators/health_test.go` check the data.
`web/truth_test.go` checks the page in Chromium on made-up data, and `e2e/page_truth_test.go` on real processes.

## Cost

Nothing on a request's path. A count of unavailable units takes one more look-up for each; that was not timed.
A clone's unit counts as unavailable even if it has overwritten all that it inherits, since no report says so. `volume flatten` ends that.

## What was turned down, and what failed

Questions could simply have advanced the matrix, as they do on a follower. But that also damps its cells, so verdicts would depend on who asks.
The first change to the line under the matrix lacked an import, and blanked the whole overview. The browser tests caught it.
