# A body's key comes from the processor

**This was [withdrawn](#why-it-was-withdrawn),** and the pass was [made cheaper](#a-cheaper-pass) instead.

## The problem

A process that is reverted with its memory draws the same keys again. So a [large body's](sealing.md) key depended on the body, through a GMAC of all of it.
That pass took 110 µs a MiB on an EPYC, beside 135 for the sealing itself, at every node that sends.

## Options

| option | what it showed |
| --- | --- |
| The kernel's generator, reseeded by the hypervisor's generation ID | Rejected. Not every hypervisor has one, the guest learns of it late, and a checkpointed process gets none. |
| The time | It is mixed in already, but a snapshot may hold the clock too. |
| A nonce from the peer | Rejected. A reverted server answers the same call with other data. |
| **`RDRAND`, after the body is fixed** | Chosen. It takes 1.3 µs, with the HMAC. |
| The same for records of under 16 KiB | Not built. Their pass is 1% of a node under small requests. |

`transport/seal/fresh.go` in dae66154 has the argument. A reviewer (a model) attacked it, and found it sound for bodies in private memory, which all are.

We first kept the pass for bodies under 64 KiB. At 20 KiB it already took 4.5 µs, so that limit went.

## What it gains alone

These are µs of all nodes. One lab on four busy EPYC cores changed a switch every 200 ms. Ratios are the median of 12 rounds, and the worst.

| load | with the pass | without | ratio |
| --- | --- | --- | --- |
| 1 MiB reads from disk | 1,850 | 1,640 | **1.12** (1.08) |
| 256 KiB reads from disk | 693 | 642 | 1.07 (0.92) |
| 1 MiB writes | 4,389 | 4,154 | 1.06 (0.88) |

Two labs side by side on the same cores, of `6a1f77e4` and of `0c14932f`, which has the pass, gave less: 1.03 to 1.06 for 1 MiB reads, 1.05 and 1.08 at 256 KiB, and 0.97 and 0.98 for writes.
Those builds differ in much else, and two labs differ by up to a tenth. Their profiles show the pass gone, at 12% of a reading server and 11% of a writing gateway, and no new cost of that size.

## What it gives up

A hypervisor that replays the instruction, such as QEMU without KVM under `-seed`, would repeat keys after a revert. Whoever had recorded both histories could then read and forge those bodies.
`GODEBUG=cpu.rdrand=off` restores the pass. Go's runtime then prints that it does not know the feature, but `x/sys/cpu` obeys.

Arm and the build tag `purego` keep the pass. Arm's `RNDR` would do as well, but we had no such processor to test on.

## Why it was withdrawn

Speed may not cost a secret, and no process can tell whether its hypervisor replays the instruction. So every body has the pass again, and the code for `RDRAND` is gone.
A checksum that the body has anyway would be free, but whoever writes the data can make two bodies share one.

The pass has become cheaper since, with the [vector instructions](vector-cipher.md): 49 µs a MiB, 5.5 µs at 64 KiB and 3.2 µs at 20 KiB, against 1.1 µs for the processor's bits.
These are CPU µs for both ends of a call in the link's `BenchmarkRead`, in three alternate runs on three EPYC cores. The machine's load was about 250, and 0.2 s were stolen.

| reply | with `RDRAND` | with the pass |
| --- | --- | --- |
| 32 KiB | 21.4, 21.8, 22.7 | 27.3, 29.4, 24.7 |
| 1 MiB | 503, 546, 456 | 633, 596, 463 |

By the medians a link costs 1.25 and 1.19 times as much. A link is only part of a request, so the first table on this page is the better guide to the whole.

## A cheaper pass

**One pass cannot be sound.** What a cipher sends first cannot depend on what it reads later, so two bodies with one start would show that, and AEGIS gives its state away at their first difference.

| option | what it showed |
| --- | --- |
| A nonce for each segment, from that segment, hashed while the last is sealed | Not built. It is still two passes, saves only the second's cache misses, and needs a new format. |
| A primary keys its copy of a write by the tags that the write came with | Not built. The first sender knows the key of those tags, and with GCM can make two bodies share them. |
| **AEGIS's own tag, with the body as additional data** | Chosen, where the processor has AEGIS. Only the sender computes it, so the wire is as it was. |
| Two such states side by side in 512 bits | Not built. The whole pass is now 4% of a reading server, so it could save 1% of a read. |

The argument is GMAC's: the key is secret and no tag is shown, so two chosen bodies collide only by a forgery's chance. The tag still goes through the HMAC, since a tag is not a key. Other processors keep GMAC.

These are µs from `BenchmarkBodyKey` on one busy Zen 5 core.

| | 20 KiB | 64 KiB | 1 MiB |
| --- | --- | --- | --- |
| GMAC in 256 bits | 3.3 | 6.1 | 79 |
| GMAC in 512 bits | 2.3 | 4.5 | 37 |
| AEGIS | 1.4 | 2.8 | 30 |
| And with the text as a round's key, which shortens the state's longest chain | Within the noise | 2.8 | 26 |

The last step took sealing in the cache from 36 to 31 µs a MiB too. Both took three turns with their parent in the link's `BenchmarkRead`, on three cores of a separate EPYC, beside other labs. The host stole 0.5 to 19 s in a turn.

| CPU µs for a call | before | after | ratio of the medians; the worst turn's |
| --- | --- | --- | --- |
| 32 KiB, 256 bits | 48.4, 44.1, 42.1 | 38.2, 35.4, 31.4 | 0.80; 0.80 |
| 1 MiB, 256 bits | 881, 976, 806 | 817, 740, 599 | 0.84; 0.93 |
| 32 KiB, 512 bits | 44.1, 39.7, 36.2 | 35.5, 31.9, 30.6 | 0.80; 0.85 |
| 1 MiB, 512 bits | 862, 843, 684 | 759, 711, 664 | 0.84; 0.97 |

That is about what the fix had cost, 1.25 and 1.19. But it is more than the pass's own times explain, so some of it is the host's noise. By those times alone, two thirds of the cost are back in 256 bits, and a third in 512.
