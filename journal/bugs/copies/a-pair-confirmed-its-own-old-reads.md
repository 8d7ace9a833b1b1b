# A pair that was put back with its memory confirmed its own reads

**Found by** a developer (a model), by reading. The manual called it a limit of the fault model, though nothing proved that.

**How it showed.** Both copies are put back to snapshots of their memory. A gateway that has no receipt reads, the secondary confirms, and the read gives old data. That lasted until either server's next report, about a second.

**Cause.** The managers [remembered the write](../../design/managers-as-witnesses.md), but only a copy with no partner called them before it answered a read.

**Why nothing cheaper does.** The pair and the reader's gateway are just as they would be after a pause. So each read must wait for some other node, and only most managers are sure to include one that heard of the write.

**Fix.** Every read now waits for a round of calls to the managers, as every write does. One round covers all that waits on a server. The list of held writes, by which some reads waited, is gone.

**Test.** `TestAPairThatIsPutBackWithItsMemoryServesNoOldData` read the old data within 1 ms in every run without the wait. Forks of the links play the forgotten write. No real snapshot of a machine's memory was tried.

**Wrong guesses.** A snapshot breaks the connections to just those managers that remember. We expected a read to give up on them after 100 ms, before the links had mended, and built a fresh handshake at 40 ms.
Without it the process stopped after 16 ms, so it was taken out again. A first form of the test forked only the primary, and failed with the fix too: no manager had heard from its secondary.

**Cost.** A round trip to the managers for each batch of reads: see [performance](../../../docs/performance.md#guarding-against-snapshots). When most managers fall silent, reads now stall for 100 ms once, as writes did.

**What remains.** A pair that reaches no manager who remembers, or that was not waiting for the managers at the snapshot because they were late or slow. It is then as one that was paused while they were, and must serve.
