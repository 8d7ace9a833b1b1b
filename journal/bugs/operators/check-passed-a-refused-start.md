# `server --check` passed settings that the start refused

An independent tester (a model) changed a server's rack to its partners'. The check passed, and the server then stayed down.
It also passed another server's folder, and a running server's credential, whose start displaced that server.

## Cause

It ran only the part of the join's test that compares racks' names and machines, and never read the folder.

## Fix

It reads whose the folder is, and sends that with its question. The manager applies the join's rules for a change of rack and for another cluster's disk.
It refuses a name that is reporting from another address, unless the folder and the kernel are that process's own: a server may be about to change its port.

## Test

`TestTheCheckRefusesWhatAStartWouldMeet`, which also has the changes that must pass.

## Cost

One optional field in the question. A manager of c42e6f0d ignores it, and checks as little as before.
The start itself still displaces a running namesake, since a dead one looks the same for some seconds.

## Revoked credentials and ports

It still passed a port in use, and took a revoked credential for managers that did not answer. Both were shown, and the fix tried, on real processes.

A manager hangs up on a revoked certificate right after TLS, and waits for a hello from any other. The check looks for that, so it needs nothing new of managers, and works with those of c42e6f0d.
It also tries each port. The server may be running, so one in use passes if this server answers there, or if no other does and the folder is locked.
The tests are `TestTheCheckRefusesARevokedCredential`, `TestTheCheckRefusesAPortThatAnotherHas` and `TestTheCheckPassesThePortsOfItsOwnRunningServer`.
