# A guest that was taken for crashed wrote over its next run

An independent tester (a model) showed it by following the manual: `volume release --no-bar`, and a new start. The new run wrote and shut down, and the old one came back.

## Cause

Both ways to start that tag again made the roster forget the old run.

## Fix

A release that takes the volume from an owner keeps the visits that have a start. A readmission keeps those that are not yet outdated. The next run's write outdates them, and they shut out no other start.
An outdated run's goodbye keeps its start [if it has a successor](guest-saved-after-an-error.md), or it would shut that out.

## Tests

`TestAGuestThatWasTakenForCrashedIsOutdatedByItsNextRun` and `TestTheGoodbyeOfAReplacedRunDoesNotShutItsSuccessorOut`.

## Cost

Each crash leaves an entry, and `volume show` lists the tag as outdated, until `volume readmit` or a `release --no-bar` of a volume with no owner. Those do forget a run that is outdated by then.
