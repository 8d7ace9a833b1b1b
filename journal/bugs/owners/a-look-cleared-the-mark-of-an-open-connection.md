# A look made the log forget a tag's open connection

**Found by** an independent tester (a model), by reading the fix for [a connection at another gateway](connection-at-another-gateway-was-forgotten.md), and shown on real processes.

**How it showed.** A tag was idle at g1, and opened a second connection at g2. `nbdinfo` then looked at the export through g1, and the second connection wrote.
Another client wrote while g1 was paused, or on a shared volume that had taken the name. The idle client later reconnected, and overwrote that write.

**Cause.** One flag said that a connection was open when its tag last opened another. Every handshake set it afresh, so it spoke of the look, and not of the connection that wrote.
A look cleared it if it came through g1, or while g1 was silent.

**Fix.** The flag is now a generation, which only rises: the last at which the connection was known to be open. A connection is beside a writer if that is no earlier than the writer's opening.
The tester suggested keeping the flag for a look through the same gateway. That would have left the look during a silence.

**Test.** `sim` `TestALookDoesNotMakeTheLogForgetAnOpenConnection`, whose four cases fail without the fix. The tester's script lost the write in both its forms before, and in neither now.

**Cost.** Two numbers in a roster's entry, in place of a flag. Such a connection needs `volume readmit` in the same cases as with no look. Speed was not measured.
