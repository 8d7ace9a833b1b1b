# A rack that lost most of its packets did more harm than a dead one

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 60% loss on one rack, clients got `EIO` though every unit had a healthy copy. Sometimes the lossy server was approved as the only copy.

**Cause.** Pings got through often enough for the witnesses, and each stray answer reset the partner's timer. A request with the cause "stalled" was granted to whichever copy asked.

**Fix.** After a refusal, witnesses exchange 128 KiB with both servers, about once a second. If one fails twice while the other passes, the other's requests are granted, and those of the one that fails are refused.
Witnesses do this and not the leader, which may be in the lossy rack. A copy with the higher head is held back for one deadline at most, since its partner may be unable to ask.

**Test.** `TestALossyRackCostsNoRequestAndGetsNoOnlyCopy`, for which the simulated network learnt to lose packets. A throttled rack did not show the fault.

**Cost.** Clients still wait for some seconds. While requests are being refused, each of the two servers carries 384 KiB a second more, each way. A server that cannot send 128 KiB back in a second loses its copies to one that can. Gateways may now ask a server for an echo.

**A wrong guess.** At first any failed exchange counted. `TestEvenlySlowServersBlameNobody` then lost copies on a port that was only full. A full port delays every packet and a lossy one only some, so a failure now counts only if the server accepted a connection quickly meanwhile.

**Not done.** Dropping a copy whose oldest change is 5 s old, as the tester suggested. An overloaded disk looks the same, and the requests that silences cause proved to be enough.
