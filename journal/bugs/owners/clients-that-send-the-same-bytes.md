# Clients that send the same bytes

These five bugs were open until [a tag named one cache](../../design/a-tag-names-one-cache.md). Independent testers (models) found them. In each, two histories give the cluster the same bytes, from the same addresses, at the same moments. One must be refused, and the other served.
No rule can do both, so each has a test that is expected to fail. That does not show that no fix exists: refusing both is one, as it was [for clients with no tag](untagged-clients-were-taken-for-one.md). The last column has its price.

| test | must be refused | must be served | refusing both would |
| --- | --- | --- | --- |
| `TestAClientThatKeepsItsCachePastAGoodbyeIsOutdated` | A program writes and sends `DISC`. Another writes. The first reconnects with its cache. | The same, but the third connection is a new run of the program. | Need an operator for every hand-back, and between two runs of `qemu-io`. A client can ask for that, with `/own`. |
| `TestASavedGuestIsOutdatedByAnotherWithItsTag` | Start A writes and is saved. Start B writes and shuts down. A's memory is resumed as start C. | One guest is booted three times. | Need an operator for every boot. Saving and shutting down both end in `DISC`, and a resumed guest names no earlier start. |
| `TestASecondGuestWithNoStartNeverTakesTheVolume` | A guest loses its gateway. A second with its tag opens `/own`. | The first guest opens `/own` again. It may have a new address, which is what a tag is for. | End the disk of every guest that follows the released recipe, whenever a gateway restarts. A start supplies the missing fact. |
| `TestAClientBehindAForkingRelayIsKnownAgain` | A relay's child ends without `DISC`. Another client writes. A new child connects for the old client. | A shell's child, such as fio, ends without `DISC`. Another client writes. The shell runs it again. | Need an operator after any program on a socket is killed. Both are new children of one parent, and the cache is in a process that `attach` never sees. |
| `TestAWriteGivenUpOnALaterConnectionNeverLandsOnAnEarlierOnes` | B's first write is held on its way. The client gives it up, and writes on the earlier connection A. B's write arrives, and B's TCP answers. | A migration's source A writes. Its target B, which was already open, then sends its first write. | Fail the first write after every live migration. |

## What was tried

Another tester (a model) argued that four of these prices could be paid. Each of the four was then built in its smallest form, a few lines, and run in the simulation. Each made its bug's test stop showing the bug.
None was kept, since each gives an error to a client that follows the released manual and does nothing wrong.

| attempt | what it broke |
| --- | --- |
| `/own` with no start never takes a lost owner's place | The guest's own return after its gateway restarts got `EPERM` (`TestAGuestWithAStartIsNoReturnOfOneWithout`). That is the released recipe. |
| A first write that replaces a connection fences it, and is hung up on in place of being carried out | A tool that does not reconnect lost its connection at its first write, if its identity had another that was open or lost (`TestASharedVolumeForgetsUntaggedReadersThatLeaveInOrder`, `TestASharedVolumeForgetsThoseThatReturnAndSayGoodbye`). Asking whether the earlier one has written would spare some. It was not built, since it would not spare a migration without `reconnect-delay`, or a new client whose predecessor's gateway is dead. |
| `attach` keeps a process's token past its goodbye | None of the tests that were run. But a program that stays running, closes the volume and opens it for a later turn is just what the bug's test does, and it got a read-only export, which no `readmit` clears. It does nothing for TCP either. |
| A socket's processes are treated as clients of a port | Processes were no longer told apart (`TestASecondProcessOnOneSocketIsReadOnly`, and others). Doing so only for a lost process was not built: a killed program would need an operator once another had written, and the manual promises that a new process needs none. |

Three narrower rules were built later, each in a few lines. Each also made its bug's test stop showing the bug, and was dropped for the same reason.

| attempt | what it broke |
| --- | --- |
| A first write is hung up on only if an earlier connection of its identity has written since this one opened. It was built for one gateway. | Every live migration whose source writes meanwhile (`TestAGuestMigratesWithOneTag`, with both ends at that gateway). On real processes, with two `qemu-io` as source and target, the target got `EIO` for every write. With `reconnect-delay` it went on unharmed. |
| `/own` with no start takes a lost owner's place only from the owner's address | The guest's own return at a new address got `EPERM`, in the simulation. That return is what a tag is for. |
| A guest's run outdates the runs before it, and no later run excuses those | A guest that was shut down in order each time got a read-only export at its third boot, in the simulation. |

None of the five has a fix, so none has a cost.

The saved guest could be told from the others if a resumed guest kept its start, and the log remembered every start that had been followed. That needs a recipe which stores the start with the saved state, and does nothing for the present one. It was not built.
