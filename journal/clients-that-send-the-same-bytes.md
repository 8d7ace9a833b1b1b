# Clients that send the same bytes

These five bugs are open. Independent testers (models) found them. In each, two histories give the cluster the same bytes, from the same addresses, at the same moments. One must be refused, and the other served.
No rule can do both, so each has a test that is expected to fail. Refusing both was weighed each time, as it was [for clients with no tag](untagged-clients-were-taken-for-one.md).

| test | must be refused | must be served | refusing both would |
| --- | --- | --- | --- |
| `TestAClientThatKeepsItsCachePastAGoodbyeIsOutdated` | A program writes and sends `DISC`. Another writes. The first reconnects with its cache. | The same, but the third connection is a new run of the program. | Need an operator for every hand-back, and between two runs of `qemu-io`. A client can ask for that, with `/own`. |
| `TestASavedGuestIsOutdatedByAnotherWithItsTag` | Start A writes and is saved. Start B writes and shuts down. A's memory is resumed as start C. | One guest is booted three times. | Need an operator for every boot. Saving and shutting down both end in `DISC`, and a resumed guest names no earlier start. |
| `TestASecondGuestWithNoStartNeverTakesTheVolume` | A guest loses its gateway. A second with its tag opens `/own`. | The first guest opens `/own` again. It may have a new address, which is what a tag is for. | End the disk of every guest that follows the released recipe, whenever a gateway restarts. A start supplies the missing fact. |
| `TestAClientBehindAForkingRelayIsKnownAgain` | A relay's child ends without `DISC`. Another client writes. A new child connects for the old client. | A shell's child, such as fio, ends without `DISC`. Another client writes. The shell runs it again. | Need an operator after any program on a socket is killed. Both are new children of one parent, and the cache is in a process that `attach` never sees. |
| `TestAWriteGivenUpOnALaterConnectionNeverLandsOnAnEarlierOnes` | B's first write is held on its way. The client gives it up, and writes on the earlier connection A. B's write arrives, and B's TCP answers. | A migration's source A writes. Its target B, which was already open, then sends its first write. | Fail the first write after every live migration. |

The last has a way out that was designed and not built: fence A, hang up on B without carrying its write out, and let a client that still wants the write repeat it on a new connection.
But a client that does not reconnect would get an error for a migration. And where A's gateway cannot be asked whether A has written, so would any client that has only changed gateways under a cut.
