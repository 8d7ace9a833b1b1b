# `attach` on Windows and macOS

**Problem.** Their desktop initiators have no multipath, so a gateway's death stalls the disk until that gateway is back. Only `attach` hides it, and it made Linux's system calls throughout.
Neither system could be run. So the aim was the least code that no test reaches.

## Choices

| question | chosen | and not |
| --- | --- | --- |
| The program | `cmd/causeway-workstation`, which shares the command's flags | Build tags on `cmd/causeway`: every new command would have to remember one. |
| Sockets | Package `net`, which is the path that every simulated test takes | Raw descriptors. On Windows they are overlapped, and the gain is only CPU. |
| TCP's counts | None. A link judges a gateway by its answers. | `SIO_TCP_INFO` and `TCP_CONNECTION_INFO`. Neither gives the bytes acknowledged, and a wrong estimate looks like progress, which would delay the very move that `attach` is for. |
| Other local users | The owner of the client's socket, as on Linux | CHAP on loopback: one more secret to keep on each of 9,000 machines. It is the fallback if the lookups fail on real systems. |
| The service | `sc.exe` in a batch file, which Wine runs | PowerShell, which it does not |

Without TCP's counts, a full uplink cannot be told from a silent gateway. `attach` may then change gateways for nothing, which costs time and no data. That was not measured.

## The writer file needed no port

The plan was to port its durable rename, its lock and the boot's identity. But only a Unix socket's processes get tokens. A port's clients are remembered by the log, on Linux too, so iSCSI never writes the file.
These builds get a store that refuses to write, so a later client that needs one is refused and not forgotten. The Wine test restarts the service, and finds the outdated initiator still write-protected.

The boot's identity only lets the log forget a client with no tag, which over iSCSI is QEMU's bare name. Here it is constant, so nothing is forgotten: such a client needs `readmit` where Linux needs a reboot.
That is the safe side. Windows' fast startup keeps the kernel across a shutdown, so a new "boot" need not mean that a cache has ended.

## Who is at the other end

- **Windows.** `GetExtendedTcpTable` gives the socket's process, and its token the user. Process 4 is the kernel, where Microsoft's initiator runs. A process that is younger than the socket has inherited the number, and is refused.
- **macOS.** The sysctl `net.inet.tcp.pcblist64` gives the user. `netstat`'s `pcblist_n` is private, and this one's records are in the SDK. A record whose size differs is refused.

A key file must be closed to other users by its ACL on Windows, and by its mode on macOS.

## Wine

- **No Go 1.26 program starts on Debian 12's Wine 8.0,** which lacks `bcryptprimitives.dll`. The test links a library of one line, which forwards `ProcessPrng` to `RtlGenRandom`. The program under test is the one that ships.
- **In the boot that makes the prefix, no service could be made,** and `svc.Run` returned no error in a console. The test boots again. The program had told a service from a console by that error; now its command line says which it is.
- **Linux's QEMU was refused,** rightly: no Windows process has its socket. A relay under Wine gives it one.

The test takes 12 s once built, and 700 MB of disk while it runs. In one run on a busy machine, the first read after a gateway's pause or death took 2 to 25 ms.

## What no test has run

Anything on macOS but the parser of its list of sockets, on a list that the test made. On Windows: Microsoft's initiator, the kernel's socket, a second user, `icacls`, the event log, restarts after a failure, and the guide's PowerShell.
Try first whether a shutdown's last writes still find the service. It asks for no notice of a shutdown, so that it runs to the end. launchd has no such way.

## A second trial

libiscsi, with a system's kind of session ID, and fio through QEMU's driver checked every read. They ran through the service under Wine and through Linux's `attach`, on plain and shared volumes.
Gateways were paused, killed and cut 24 times, and no libiscsi request failed or took over 0.4 s. All gateways, servers or managers were stopped, and `attach` was killed 7 times. No answer was wrong.
After a kill, with a restart a second later, libiscsi went on within 3.5 to 5.3 s while the servers ran.

- **An owner that answered no ping kept everybody else from logging in.** `attach` must answer a gateway within a beat, and a ping takes 2 s to count as silent. So it was unsure for ever. A local initiator that is connected now counts as alive.
- **The guide's hour was `attach`'s alone.** Windows removes a disk after 60 s without a session (`MaxRequestHoldTime`), and Linux fails one after 120 s. The guide now says so.
- **Asking for no notice of a shutdown may not be enough.** Windows gives services only a limited time, and promises no order. The guide now has it log out first, like macOS.
- **Wine once kept a killed service's socket open,** so that client waited for ever. Only `wineserver` still held it. A new login went on as the owner.
