# A look at a volume broke its owner's iSCSI session

**Found by** a tester (a model), in the record of a lab under faults. `qemu-nbd` wrote through a gateway's portal, and its last 40 writes failed. No fault was to blame.

**How it showed.** `qemu-img bench` wrote 128 KiB at depth 8 while `nbdinfo --size` looked at the volume. Within 15 looks QEMU logged in anew.
With its bare name it then could not be told from the owner, and failed with `WRITE PROTECTED`. No acknowledged write was lost.

**Cause.** A handshake has the owner pinged. libiscsi 1.19 puts its answer at the head of its queue, with the command number of the PDU that was there.
If that is a Data-Out, the number is already acknowledged. libiscsi then refuses to send its own answer (`outqueue[0]->cmdsn < expcmdsn`), and reconnects.
The first guess, the joining of writes, was wrong: the gateway never hung up.

**Fix.** A ping waits until no data is owed, and later R2Ts wait behind it. The same writer then outlasted 282 looks.

| option | what became of it |
| --- | --- |
| Take any PDU as a sign of life | Not built. A proof must follow all that the client sent before, and a relay may deliver old data. |
| Ping once no data is owed, and hold nothing back | Not built. A busy writer may always owe some, and would be called silent. |
| **Hold later R2Ts too** | Chosen. |

**Tests.** `iscsi` `TestAPingWaitsOnlyForTheDataThatIsOwed` and `TestAPingThatIsGivenUpHoldsUpNoWrite`.

**Cost.** Each ping drains the owed data once. An initiator that takes over 2 s to send that is called silent, as it already was if the data lay in its socket.
