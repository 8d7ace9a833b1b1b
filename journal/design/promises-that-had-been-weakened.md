# Promises that had been weakened

An independent tester (a model) listed what the manual promised at b302a5a5, and no longer did at c42e6f0d. A developer (a model) held each against the code and its tests.

## Stated again, since the product keeps them

| promise | shown by |
| --- | --- |
| No promise rests on a clock. | [The lease is gone](a-quorum-for-each-read.md). |
| The cooldown has no exception for a lost target. | See below. |
| A unit on one copy claims a quarter of a full port. It was said to get what clients leave. | `TestRebuildsTogetherGetAQuarterOfAFullLink`. It does [claim less](copies-below-clients.md) where streams are late, and the manual says so. |
| Volumes in use are rebuilt before the trash. | The transcript `policy/testdata/trash` |
| A dead leader is replaced in about 0.3 s. | `TestDeadLeaderIsReplaced` |
| A full server takes overwrites. | `TestFullDiskTakesOverwritesAndTrims` |
| A paused move keeps its data for 6 hours. | A transcript, run once. It took 52 s, and was not kept. |
| A gateway sends no write of an ended connection again. | `TestWritesOfAnEndedConnectionAreNotSentAgain` |
| `delete` and `set --shared` refuse while a gateway is silent. | `TestNoVolumeIsDeletedOrSharedWhileASilentGatewayMayHaveItOpen` |

**The cooldown.** A rebuild [whose target is lost](../bugs/copies/a-rebuild-waited-after-its-target-died.md) takes another at once, and P5 had gained an exception for that. It needs none, and nothing in the product changed.
That rebuild began only once the unit's last cooldown was over, and has put no copy anywhere. So the unit still moves once. A move that had skipped the cooldown gets no such pass
(`TestALostTargetClearsOnlyTheCooldownOfARebuildThatHadWaitedOutItsOwn`). What the change did cost is the copying that is done twice.

## Left as they are

Each of these was the price of a fix, and to undo it brings that fault back. None was tried again.

| weaker | what the old promise allowed |
| --- | --- |
| A request in a queue of minutes outwaits its deadline by over 105 s. | `EIO` for the tail of a queue that was being served, in 4 runs of 64 |
| Restarted copies wait for every manager. | Old data, if the absent one alone knew of a write |
| A restore refuses rival histories. | One side's writes were overwritten. |
| A tag stays outdated after its goodbye, and `accept-loss` shuts clients out. | Writes from an old cache |
| After a snapshot an overwrite needs room, and a trim frees none. | There were no snapshots. |

## Not promises, or listed elsewhere

- The count of unavailable units lagged by up to 20 s at b302a5a5 too, for idle units.
- The times to name a fault, to find a route and to give up a killed server were measurements of that build. They were not measured again.
- The pools for stuck connections, and the read that went to the other copy after 0.25 s, were mechanisms. Stripes are a choice at a volume's creation.
- The longer stall at a lost rack, an `attach`'s search among 120 gateways, and the errors and hangs beside a route were put in the [known issues](../../docs/known-issues.md), each with a test.
- What falls short of the brief by proof is in [what no node can know](what-no-node-can-know.md).
