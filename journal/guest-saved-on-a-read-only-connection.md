# A guest that is saved on a read-only connection can be resumed

Found by an independent tester (a model), with a bare client. It is open, and no fix has been tried.

An outdated guest reconnected, got a read-only export, and disconnected there in order. Resumed under a new start, it overwrote another client's block.
By reading, the log does not list read-only connections, so it never hears that goodbye. It is a twin of the guest that is saved with no connection.

The script `guest-saved-on-a-read-only-connection-is-resumed` is expected to fail.
