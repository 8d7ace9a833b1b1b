# A paused gateway hung up on healthy clients

**Found by** an independent tester (a model), on real processes.

**How it showed.** 24 clients moved 32 MiB at a time, so that some waited for memory. After a pause of 6 s the gateway hung up on up to 5 of them. One that was short of CPU dropped hundreds.

**Cause.** A client had "stopped" if its present MiB was 5 s old by the clock, whoever had held it up.

**Fix.** The server looks at its connections once a second. It hangs up only if five looks at one step also found it the client's turn: nothing unread, or no room to send.
A pause is one look, and a starved server finds its own work undone.

**Test.** `TestAServersOwnDelayIsNotHeldAgainstItsClient`. On real processes five pauses of 6 s dropped nobody.

**Cost.** One wake-up a second while any client is connected.
