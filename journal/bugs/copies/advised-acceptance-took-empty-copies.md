# The `accept-loss` that `status` printed also took empty copies

An independent tester (a model) ran the commands that `status` gave after a restore. Units that had a whole stale copy then gave `EIO`.

## Cause

A restore makes any server the primary of a unit that waits, and `accept-loss SERVER` took, as a last resort, every lost unit that the server leads.

## Fix

While `status` offers a server's copy of any unit, the command takes only those. `status` also no longer says that such a primary once had the unit.

That alone made another case worse. A disk with the newest copy turned up after a restore and was set aside, while `status` went on offering the stale copy. So the log
now notes the epoch of a set-aside copy's last write, and offers it if that is later than the others'.

## Test

`TestTheAdvisedAcceptancesTakeNoEmptyCopy` and `TestStatusOffersTheNewestCopyOnceItsDiskTurnsUp`, in the simulation.

## Cost

To take a server's other copies as well takes a second command. One field in a unit's record.
