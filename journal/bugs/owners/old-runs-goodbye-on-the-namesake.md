# An old run's goodbye made its successor read-only on a new volume of the name

An independent tester (a model) made a guest's volume again, started the guest afresh, and only then shut the old run down. At its next reconnection the new run got a read-only export.

The old run's visit gave its start up, since only being outdated on its own volume prevented that. It then matched the new run.
[One rule](guest-saved-after-an-error.md) now covers both ways of being outdated. It has no cost of its own.

The test is `TestAnOldRunsGoodbyeDoesNotShutItsSuccessorOutOfTheNamesake`.
