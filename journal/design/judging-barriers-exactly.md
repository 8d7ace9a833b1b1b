# Judging fences, releases and given-up writes exactly

## The problem

The check in `outside` judged each block by the zones of Gibbons and Korach, which is exact. The promises about order across blocks were
a list of patterns: "a unit acknowledged the old owner after it had answered the new one", and seven more for a release.
[Four readers](../bugs/operators/check-blamed-a-last-write-during-a-release.md) had each planted a history that the list missed, and each find had added a pattern.
Three kinds were known to pass: a given-up write that lands on its successor before any read has seen that one, a released claimant's first write,
and a write that begins before a release returns and lands after.

## The rule

All of those promises have one form, a **barrier**: in one unit, these writes take effect before those requests.

| promise | earlier | later |
| --- | --- | --- |
| A fence | An owner's writes | Every later owner's requests |
| A release | Its writer's writes | The command's return |
| A given-up write | That write | Its client's later writes to the block |
| A cache lacks nothing | Earlier owners' writes | The requests that filled it |

A barrier holds exactly if one moment separates the two sets. Given the moment, it only shortens intervals, and the zones judge each block again.
So the check tries each gap between the unit's interval ends, and backtracks over the barriers. Nearly all barriers are met by the recorded times alone, and cost nothing.

## Options

| option | result |
| --- | --- |
| More patterns | Not tried again. Four rounds of them left the figures below. |
| Every order of the requests near a release | Exact, but a hot block has dozens of requests under way, and the orders grow with their factorial. It is the test's judge instead, on six requests. |
| One moment for each barrier | Chosen. The search is over moments, not requests. |

## Results

`TestReleasesAgreeWithTryingEveryOrder` compares the check with a small machine that has a log and two units with fences, and tries every order of its events.

| check | possible histories blamed | impossible histories passed |
| --- | --- | --- |
| The patterns | 0 of 42,423 | 15,551 of 57,577 |
| Barriers alone | 0 of 8,525 | 775 of 11,475 |
| And the two inferences below | 0 of 425,162 | 0 of 574,838 |

The earlier reader's generator was not kept, so these are not comparable with its 7,725 of 41,950.

The judge showed two inferences that nobody had planted. If only a release can have let the next writer in, then it was the old owner's release,
and its return bounds that owner's writes, even a first write that was still waiting. And a claimant holds the volume though it never writes.

### A second judge

An independent reader (a model) ran a small cluster forwards instead, with up to five writers, two releases, shared volumes and one rule broken at a time: `TestPlayedClustersAreBlamedOnlyForFlaws`.
Of 200,000 histories of each kind:

| the cluster | blamed by the patterns | by barriers | by the patterns alone |
| --- | --- | --- | --- |
| Keeps every rule | 0 | 0 | 0 |
| Ignores fences | 32,010 | 48,451 | 0 |
| Ignores the owner | 18,054 | 23,708 | 0 |
| Ignores old caches | 1,857 | 1,901 | 0 |
| Lands given-up writes late | 24 | 539 | 0 |
| Reads old data | 52,043 | 54,108 | 0 |

If two handshakes of one identity may overlap, barriers blame 111 right histories in 100,000, and the patterns 97: both order those connections by the ends of their handshakes. The test leaves that out, so a scenario must too.

## What failed

- The first search also tried a moment on the very edge of its window. That leaves an interval of no length, which the next barrier took for "already in order". The judge found it in 3 of 100,000 histories.
- A moment that both sides may share lets a later request go first. So times are scaled, and a cut leaves a gap.

## What is still not exact

The order of owners comes from the ends of their handshakes, with one other place tried for a claim. So a right history with two releases inside one handshake is still blamed.
The judge has one release and two writers. Each block of a request has its own instant, which is all that the manual promises.
