# Over iSCSI, QEMU read zeros where it had just written

**Found by** an independent tester (a model), with QEMU 7.2 and no fault.

**How it showed.** In nearly every run, a read of 64 KiB in a hole, beside writes into that hole, left QEMU reading those blocks as zeros. The volume had the data.
A QEMU that only viewed a volume likewise missed what another client wrote later.

**Cause.** Unless its cache is off, QEMU's driver keeps a map of the disk's holes. It fills that with `GET LBA STATUS` before a large read, and serves a known hole without asking.
The target runs commands side by side, as it may, so a map could be older than a write that was answered first. Nothing tells QEMU of another client's write at all.

**Fix.** QEMU's source shows that it keeps that map only if the disk's optimal unmap granularity is from 4 KiB to 16 MiB. The disk now states one sector, which is true: any sector can be unmapped.
Linux takes the larger of that and the physical block, so its trims are as they were.

| option | what became of it |
| --- | --- |
| Call mapped whatever the session writes meanwhile, or hold its writes behind the map | The tester tried both with a relay, and both worked. Neither helps a viewer. |
| Send the map before the writes' answers | The tester tried it, and it failed 20 times of 20. |
| Tell QEMU of no holes | Not built. `qemu-img convert` and `map` would read or list every empty terabyte. |
| **Give QEMU no reason to keep a map** | Chosen. Tools that ask still get the holes. |

It also mends another find. QEMU's large read of a sound unit waited for an unavailable one, since its question spanned both. It now asks nothing first.

**Tests.** `TestQEMURemembersNoHoles` runs the real `qemu-io`, so it will also show a QEMU that changes its rule. It fails without the fix. Both of the tester's scripts pass.

**Cost.** QEMU's reads of holes now cross the network. It may send trims that are not aligned to 4 KiB, whose ends are written as zeros. What Windows makes of the granularity is untested.
