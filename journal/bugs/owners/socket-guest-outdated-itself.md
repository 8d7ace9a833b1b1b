# A guest on `attach`'s socket was outdated by its own write

An independent tester (a model) shut a guest down, made its volume again as a shared one, and booted it. It wrote, and nobody else did. When `attach` restarted, the running guest's disk became read-only.

The socket's first write outdated the listing of the guest's earlier run, since the log cannot tell which process wrote.

That boot sends what [a resumed guest](socket-guest-on-a-shared-namesake.md) does. So [the same rule](stale-writes-into-a-shared-namesake.md) refuses it at its start, and the cost is one `volume readmit` before the boot.
From then on no write outdates it. The test is `TestAGuestOnASocketIsSettledBeforeItWritesToASharedNamesake`.
