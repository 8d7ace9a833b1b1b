# A successor's receipt stopped a sound copy

**Found by** seed 7368 of `TestAnyTwoOfTheCopiesAndTheDeputyServe`.

**How it showed.** A primary had been relieved, and had not heard. It was shown a receipt of its successor's, and took itself for an old disk. When the successor died, it gave no relief, and the unit stopped.

**Cause.** The receipt's salt differed from that of a change at the primary's gate. Such a change was never stored, and would have been taken back with the next record.

**Fix.** A receipt from a later term is held only against the changes that have passed the gate.

**Test:** the last story in `replica/testdata/gate`.
