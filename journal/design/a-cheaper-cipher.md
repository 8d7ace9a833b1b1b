# A cheaper cipher for large bodies

## The problem

A read passes through the cipher twice, and a write four times. That was 15% of each node, after [vector instructions](vector-cipher.md) and [one pass fewer](keys-from-the-processor.md).
Our own [floor](large-requests-and-their-floor.md) took that as given. But it is the floor of AES-GCM, which needs 20 rounds and 6 carry-less products for 64 bytes in 256-bit registers.
A Zen 3 makes only one such product in two cycles.

## Options

| option | what it showed |
| --- | --- |
| Tune our GCM | It is 1.5 times its floor, so at most 45 µs a pass. |
| OCB | Not built. It needs no products, but still 20 rounds. |
| AEGIS on every processor | Not built. It would need kernels for Arm, which we cannot time. FIPS mode and old workstations would still need GCM. |
| AEGIS-128X4, in 512 bits | Not built. It is another cipher on the wire, and memory already binds the next row. |
| **AEGIS-128X2 (RFC 10032) where both ends have VAES** | Chosen. It takes 8 rounds for 64 bytes. |

The RFC's authors list two implementations in Go. We wrote the kernels ourselves, as for GCM: they are 150 lines. They agree with the RFC's vectors, and with its reference code at 600 lengths.

These are µs for a MiB in segments of 16 KiB, from `BenchmarkMiB` on a busy Zen 3.

| | GCM | AEGIS |
| --- | --- | --- |
| Seal, in cache | 200 | 41 |
| Open, in cache | 194 | 53 |
| Seal, from memory | 160 | 87 |
| Open, to memory | 137 | 91 |

GCM's first two figures are from moments when the core was shared. It takes 135 on a quiet one.

## What it gains alone

One lab on four busy cores changed a switch every 200 ms. These are µs of all nodes, and ratios are the median of 12 rounds, and the worst.

| load | GCM | AEGIS | ratio |
| --- | --- | --- | --- |
| 1 MiB reads from disk | 1,582 | 1,426 | **1.12** (0.98) |
| 256 KiB reads from disk | 544 | 522 | **1.07** (1.01) |
| 1 MiB writes | 3,112 | 2,812 | **1.14** (0.94) |

A processor with AVX-512 runs GCM in 58 to 88 µs, so it will gain less.

## Who chooses

Each process names its best suite in its greeting, and a bit of each frame says which one a body has.
That alone would not do. A gateway [passes reads on unopened](one-stream.md#passing-reads-on-unopened), so a server seals for a workstation that it never meets, and which may be a Mac.
So a call also says what its reply may be sealed in, and a gateway hands the workstation's limit on. We rejected opening and sealing again at the gateway, which would have cost it 185 µs for each MiB of those workstations.

Small records keep GCM. The cipher is 5% of a small request, and their nonces come from GMAC.

## What it gives up

AEGIS is younger than GCM, and is not in FIPS 140. `GODEBUG=fips140=on` and `cpu.avx2=off` each keep a process, and so its links, on GCM.
A nonce that is used twice is fatal to both, so [the argument about reverted processes](keys-from-the-processor.md) stands as it was. A key now also depends on its suite.

A second reader (a model) checked the kernels against the RFC, and looked for reused keys, a way to force the suite, and text that is released unchecked. It found no fault, by reading only.
