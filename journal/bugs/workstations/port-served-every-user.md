# `attach`'s port lent its credential to every user

**How it showed.** On real processes, a user who could not read the credential read and wrote a volume that only that credential may open.

**Cause.** The Unix socket has mode 0600. A loopback port has no mode, and we had treated loopback as private.

**Fix.** `attach` asks the kernel's `sock_diag` who owns the other end, and serves only root, its own user and `--allow-user`. If it cannot tell, it hangs up.

**Options.** A password or TLS on the port would change every client's command. Dropping the port would break released recipes.
`/proc/net/tcp` and netlink's dumps list every socket for each connection, and can skip one while others come and go. The library's `SocketGet` compares only ports, so another user could pass for a client by using its port from 127.0.0.2.
So it asks for the one socket, which has two traps: a closed socket is shown with user 0, and for a missing one the kernel returns a listener on that port. Both are refused.

**Test.** `node` `TestAPortServesOnlyItsUsers`, on IPv4 and IPv6, with a stranger who has already closed.

**The web page too.** With no password, `causeway web` showed any local user the status, the matrix and the decisions, which name volumes, clients and operators. It could change nothing.
It now has the same listener (`TestAPageWithNoPasswordServesOnlyItsUsers`). A lab's page stays open, as its NBD ports are.

**Cost.** One netlink call for each connection. Other users need the flag. A relay counts as the user who runs it.
