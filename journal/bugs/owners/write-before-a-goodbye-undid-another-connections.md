# A write before a goodbye undid one on a connection that was already open

**Found by** an independent tester (a model), on real processes. [Carrying such writes out](../workstations/writes-before-a-hasty-goodbye-were-dropped.md) caused it, and no release had it.

**How it showed.** A process had two connections to `attach`'s socket. On one it sent a 256 MiB zeroing and `DISC`, and closed. On the other it wrote the last block. That was acknowledged, and later held zeros.

**Cause.** Only a [new connection](unread-writes-undid-a-later-one.md) waited for a closed one's unread writes.

**Fix.** One rule, in `gateway/leftovers.go`: the writes that a client leaves behind come before whatever it does next. So the front end takes no write while another connection of the process has closed, and may have writes unread.
The tester suggested holding the write in the gateway. There it would hold memory that the closed connection may need, so it waits before it takes any.

**Test.** `TestUnreadWritesBeforeAGoodbyeComeBeforeThoseOfAConnectionThatWasOpen`. A first version, with small limited writes, passed without the fix too. The tester's script passes in both forms.

**Cost.** A process with several connections pays one poll of each other connection for each batch of writes. That was not measured.
