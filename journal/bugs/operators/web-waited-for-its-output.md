# `causeway web` waited for its output

**Found by** a developer (a model), by reading.

**How it showed.** With its output stalled, a `web` that had failed did not exit. It also printed its address before it served, and logged straight to standard error.

**Cause.** Only nodes and `attach` had been given the log that never waits.

**Fix.** `web` uses it too, and nothing waits for its address or its last error to be printed.

**Test.** `TestAProcessThatHasFailedExitsThoughItsOutputHasStalled` has a case for it.

**Cost.** The HTTP server's errors are now lines of that log.
