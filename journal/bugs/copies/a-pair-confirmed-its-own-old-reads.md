# A pair that was put back with its memory confirmed its own reads

**Found by** a developer (a model), by reading. The manual called it a limit of the fault model, though nothing proved that.

**How it showed.** Both copies are put back to snapshots of their memory. A gateway that has no receipt reads, the secondary confirms, and the read gives old data. That lasted until either server's next report, about a second.

**Cause.** The managers [remembered the write](../../design/managers-as-witnesses.md), but only a copy with no partner called them before it answered a read.

**Why nothing cheaper does.** The pair and the reader's gateway are just as they would be after a pause. So each read must wait for some other node, and only most managers are sure to include one that heard of the write.

**Fix.** Every read now waits for a round of calls to the managers, as every write does. One round covers all that waits on a server. The list of held writes, by which some reads waited, is gone.

**Test.** `TestAPairThatIsPutBackWithItsMemoryServesNoOldData` read the old data within 1 ms in every run without the wait. Forks of the links play the forgotten write. No real snapshot of a machine's memory was tried.

**Wrong guesses.** A snapshot breaks the connections to just those managers that remember. We expected a read to give up on them after 100 ms, before the links had mended, and built a fresh handshake at 40 ms.
Without it the process stopped after 16 ms, so it was taken out again. A first form of the test forked only the primary, and failed with the fix too: no manager had heard from its secondary.

**Cost.** A round trip to the managers for each batch of reads, which is dear. When most managers fall silent, reads now stall for 100 ms once, as writes did. `never_put_back` waives it.
`bench io` and `bench cuts` ran as in [performance](../../../docs/performance.md#guarding-against-snapshots), in turn, on an idle virtual machine with 32 EPYC cores. The new build has other fixes too. Large reads and a large fleet were not timed.

| | c42e6f0d | `4603122f` |
| --- | --- | --- |
| Reads of 4 KiB for each core | 27,563; 28,349; 29,368 | 7,552; 7,778; 7,747 |
| The same, in all | 122,088; 123,556; 126,640 | 75,794; 77,507; 77,206 |
| Their p50, ms | 0.75; 0.75; 0.73 | 1.25; 1.21; 1.23 |
| Stall at a cut link, ms | 18; 14; 15 | 21; 20; 17 |
| At a killed server | 31; 32; 30 | 38; 33; 37 |
| At an isolated server | 64; 70; 64 | 169; 69; 62 |
| At a paused server | 315; 306; 312 | 321; 311; 312 |

The stall of 169 ms was not traced. In that run the machine waited 5 s for its host's CPUs, and under 1 s in the others.

**What remains.** A pair that reaches no manager who remembers, or that was not waiting for the managers at the snapshot because they were late or slow. It is then as one that was paused while they were, and must serve.

Large requests were timed later, at 30f8c873, in three alternate runs against c42e6f0d. For each core, 1 MiB reads gave 453, 474 and 503 MiB/s against 526, 532 and 564. Writes gave 268, 272 and 304 against 349, 358 and 365.
