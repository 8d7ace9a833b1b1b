# A full copy never reached the trims in its log

**Found by** an independent tester (a model), with real processes, before any release had returns through the log.

**How it showed.** A returning copy filled its server. The client trimmed the volume, as `status` advised, but the copy stayed full and stale until it was rebuilt elsewhere, five minutes later.

**Cause.** The log is applied in order, so the trims lay behind a write that did not fit. A full disk [brings no refill](a-returning-copy-gave-up-a-sound-log.md), since that would not fit either, and would cost the copy its head.

**Fix.** Such a copy says how much it holds. Once the primary holds 8 MiB less than that, a refill frees space, and is approved and begun like any other.

**Still open.** If the primary is lost first, the copy cannot relieve it until its server has space for the writes before the trims.

**Test:** `TestAFullCopyReturnsOnceItsUnitIsTrimmed`.
