# A workstation's volumes: three units and one script

## The problem

The guide started `attach` and nbd-client from a shell. A poweroff ends a user's processes first and unmounts later, so
the last write-back had nowhere to go. On Linux 6.12 under QEMU, with the old commands, 4 of 4 files that were saved but
not synced were gone after an orderly `poweroff`, on ext4 and XFS, through `attach` and with TLS alike. With TLS,
nbd-client leaves a process behind that carries every request. No test had run a kernel's NBD client, so nothing showed it.

## What the clients really do

| claim | trial | result |
| --- | --- | --- |
| `-persist` reconnects | Kill and restart the gateway. | No reconnection in 5 minutes. nbd-client 3.24 configures the device by netlink and exits, before its loop for `-persist`. |
| `-timeout 60` is enough | Pause the gateway for 75 s. | EIO, and the device stayed dead. Without a time-out the same write succeeded after 74 s. |
| QEMU reconnects | Kill the gateway for a second. | The write fails. With `reconnect-delay` it succeeds. |

Having no time-out has a price, which we met by accident: a request in flight when the connection dies hangs until
`nbd-client -d`. Any finite time-out kills a live device in some outage, so we kept none, and the guide says how to end the wait.

## Options

- **Debian's `nbd@.service` with `/etc/nbdtab`.** Turned down by reading, not by trial. It fixes device numbers, needs a
  drop-in for each volume to follow `attach`, and signals the TLS process straight after the disconnect, which it may not yet have passed on.
- **One unit for `attach` and its device.** QEMU wants the socket alone, and a unit that unmounts cannot have the sandbox that `attach` has.
- **A unit for the socket, and one for each way to make a device.** Chosen. The fstab line requires the device's unit,
  so systemd stops them in the reverse order.

The fstab line is not enough. With `nofail`, the mount is not ordered before users' sessions, so its unmount can find it
busy and fail, and systemd then stops the device anyway. A mount made by hand has no order at all. So the device's unit
stops after the sessions, and unmounts and flushes by itself before it disconnects. With that, no file was lost in any of the three ways,
mounted from fstab or by hand.

Not built: `attach` could configure the device by netlink itself, and hand the kernel a new socket after a crash. As it is,
a killed `attach` ends the mount, and systemd mounts the volume again.

## Outages

A cable pulled for 22 s aborted ext4, because the cluster's deadline of 15 s suits a client that can retry, and a file system cannot. The shipped unit now waits an hour.

A workstation that booted before the cluster never mounted: `attach` gave up after 15 s, and systemd does not retry a mount whose dependency has failed.
Waiting for ever was not enough. The device's unit was ordered before users' sessions, for the sake of the poweroff, so nobody could have logged in meanwhile.

| option | why not |
| --- | --- |
| Drop that order | The unmount would race with users' programs, and lose what they write as they stop. |
| An automount | Every program that looks at the folder would hang. |
| A timer that retries the mount | It would also mount a volume that a user has just handed over. |
| **An empty unit that carries the order, and is started once the device is connected** | Chosen. An order holds only between units that are starting or running. |

The wait ends on a refusal, so a mistyped name is still an error. nbd-client has one exit status, so the script goes by its words. The first list of them
missed "INIT_PASSWD bad", which is how it reports a peer that hangs up at once. The second looked for "try again" at the end of a refusal, which nbd-client cuts off.
The guest test found both.

A sleeping plain client was hung up on after 150 s, by the keepalives that Go turns on. Turning them off would leave dead connections for ever, and Linux allows only 127 probes.
`TCP_USER_TIMEOUT` overrides that count, so the probes go on every 15 s, which also tells `volume show` who answers, and the limit is a week.

HAProxy acknowledges a gateway's probe itself. No setting of ours can see through it, so its recipe now closes a silent connection after 10 s. The price is that it
no longer suits a client that cannot reconnect.

## The test

`internal/testbed/guest` runs the guide's own blocks, so the guide cannot drift from what works. Before volumes had owners it
failed in all three ways at the second `mount -o ro`, with EIO for the editor. One thing is kinder than life: a guest
reaches the lab through a relay on the host, so a pulled plug closes its connections instead of leaving them silent.

Two emulated CPUs saved little time, and one boot in about twenty ended in a kernel panic at a breakpoint left by
the kernel's own code patching. A guest has one.
