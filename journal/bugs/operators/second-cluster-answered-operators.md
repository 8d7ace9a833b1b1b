# A second, empty cluster answered operators' commands

**Suspected by** an independent tester (a model), and staged on real processes while fixing it.

**How it showed.** A new manager was started with only itself in its settings, so it founded a cluster. `cluster.toml` listed it before the real managers.
`volume list` was empty, `settings set` succeeded and changed nothing in the real cluster, and `managers add` said that it was now a manager.

**Cause.** A command takes the first answer from any manager with a good certificate. It ignored even the `cluster` line of its file.

**Fix.** Each call carries that ID, and the names of the managers in the file. A manager of another ID answers `unavailable`, so the command asks the next.
The line is optional, so a cluster that has never had a server does the same if it lacks a listed manager. Both go in HTTP headers, which the last release ignores, so this needs no level.

`attach` goes by whether a cluster has had half of those listed. Here that would refuse a real cluster of one manager whose file already lists the two that are to be added.

**Cost.** Until its first server joins, a cluster refuses a file that lists a manager which it lacks, unless that file has its ID. The refusal gives the ID.

**A second cluster with servers** still answered a file with no `cluster` line. Such a cluster must now have more managers than it lacks of those listed, which two clusters in one file cannot both do (`TestAClusterWithServersAnswersNoCallForOtherManagers`).
That also refused real clusters [while their managers were replaced](replacing-managers-looked-like-an-outage.md).

**Test.** `TestAClusterAnswersNoCallThatIsMeantForAnother`, which fails without the fix.
