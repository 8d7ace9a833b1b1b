# A workstation could write under another's generation

**Found by** an independent tester (a model), by reading. It needs a client of one's own, so it was shown only in the simulation.

**How it showed.** A workstation that was barred, but still among the writers, could write as the owner, or fence the owner with a higher generation.

**Cause.** `attach` stamps its own pieces, and a gateway took any generation or fence up to a ceiling.

**Fix.** The leader signs a pass with the generation and the fence, for that certificate's name and that volume. It travels with each piece, so a change of gateway needs no leader. A gateway checks each pass once. The ceiling is gone.

**Test.** `sim` `TestAWorkstationUsesOnlyTheNumbersThatItWasGiven`. `TestMadeUpGenerationShutsNobodyOut` now sends its made-up generations as a gateway, since a workstation's are refused.

**Cost.** 80 bytes in each forwarded piece, a look-up in a table for each write, and a signature for each registration and claim; not measured.

A barred workstation could also [stop a unit with a made-up receipt](../copies/made-up-receipt-stopped-a-unit.md).
