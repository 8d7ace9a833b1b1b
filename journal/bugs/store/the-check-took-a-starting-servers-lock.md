# `server --check` could take a starting server's lock

**Found by** a developer (a model), by reading. It was not tried on real processes.

**How it showed.** In a test on a real folder, a start beside repeated checks was told that another process uses it.

**Cause.** If a port is in use, the check asks whether a server runs on the folder. It did so by taking the lock for a moment, and a start tries only once.

**Fix.** The check takes a shared lock. A start that finds only such holders tries again, for up to 5 s. Beside a running server it is still refused at once.
A second kind of lock, which can be tested without taking it, would miss a running c42e6f0d.

**A wrong guess.** The check also listens on each port for a moment. That does no harm, since a start waits 2 s for a port.

**Test.** `TestTheCheckKeepsNoStartingServerFromItsFolder` failed 3 runs of 3 without the fix.

**Cost.** Two more system calls for a refused start.
