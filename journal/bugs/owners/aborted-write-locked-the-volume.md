# An aborted write kept a volume locked for an hour

Found by an independent tester (a model), by trying the new export `VOLUME/TAG/wait`.

The owner had a write waiting for a unit that was out of reach, said goodbye and closed, as `nbd-device abort` makes the kernel do.
Requests before a goodbye are still carried out, and a writer leaves only once its writes have ended. So for that export's hour nobody could connect, not even to use the healthy units.

After a goodbye, what is left now gets the cluster's usual deadline, and is then given up as a lost connection's requests are. A write that may still land is fenced as before, so the timer decides only how long others wait.
The test is `TestAGoodbyeEndsTheWaitOfAClientThatAskedToWait`.

The cost: a client that says goodbye in an outage with writes unanswered has them fail after the usual deadline. The package's units flush before they disconnect.
`attach --deadline 1h` was left as it was, and [had the same fault](goodbye-locked-a-patient-attach.md).

A goodbye behind a full connection was [fixed later](goodbye-behind-a-full-connection.md).
