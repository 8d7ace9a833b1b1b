# A volume that took a new name forgot who was outdated

Rosters go by name. [`volume rename`](../../design/rename.md) takes them along, but two older commands also change a name, and did not.
An independent tester (a model) staged these in the simulation. In each, a write from an old cache was acknowledged, or offered a writable export.

| history | harm |
| --- | --- |
| `delete`, `undelete --as NEW`, and an outdated client or guest opens `NEW` | It overwrites later writes. |
| A restore with no catalogs, and `recover recovered-2 --as` its old name. An outdated client reconnects. | The same, and nobody had to point it at another name. |
| `undelete --as`, and a client of that volume is the first to write to a new one of the old name | Its volume lives on without that write. |
| A restore, then `rename`, then `create` of the old name. The last writer returns. | The same. The restore still vouched for it there. |

## Fix

All three commands call `passClientsOn`, in entries of format 6. It also ends what a restore vouches for under the old name.
A volume in the trash may have a namesake, which a renamed one never has. That makes two differences:

- The namesake's clients are not copied. One with no tag would have made every tool read-only on the volume that came back.
- Processes on an `attach`'s socket are not marked as renamed. The first form marked them, which shut new programs out of the socket, and two older tests failed.
  The `attach` refuses the old ones itself. That leaves a client behind a relay that forks, which the manual forbids.

The tests are in `passed_names_test.go`, and `TestARenameAfterARestoreKeepsTheLastWriterOffTheOldName`.
`TestNoOldCacheWritesHoweverNamesPassOn` mixes these commands, restores, tags and guests at random. One seed in 1,500 showed a wrong guess in the first form:
that a restore's last writer belongs to the namesake, if there is one. After that fix, 6,000 seeds of 80 steps passed.
A recovered volume now needs `readmit` or `release --no-bar`, as any with no last writer does.

## Left as it was: delete, then create

This has [since been mended](old-caches-wrote-to-a-new-volume.md).

A client of a deleted volume may still be the first to write to a new one of its name, unless that is shared. The simulation shows it, across a restore too.
That is deliberate: `TestTheRosterOutlastsItsVolume` and a scenario in `outside` require it, so that a script can make a volume again and rerun its tool or guest.
No acknowledged write is overwritten, since the new volume has none. The old client becomes its owner, and its writes stay readable there.
They are of little use without the data that was deleted. Once that client has left the volume is not blank, which would mislead `qemu-img convert --target-is-zero`.

A stricter rule was built, and reverted: "Outdate every tag on a new volume of its name". It outdates a tag on every volume but its own, and adds a field to descriptions so that a restore knows.

- A script with a fixed tag needs a `readmit` in every round. After a restore, even a tool with no tag needs a release first.
- An interrupted `qemu-img` and a mount with no tag send the same bytes. So that rule still lets such a mount in, or a script could not start over.
- Five older tests failed for it alone.
