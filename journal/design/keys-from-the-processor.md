# A body's key comes from the processor

**This was withdrawn:** see [the last section](#why-it-was-withdrawn).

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
