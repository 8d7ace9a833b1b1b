# The cipher and the block checksum in vector instructions

## The problem

A profile of b302a5a5 on a Zen 5 gave these µs of CPU for each MiB, over servers and gateways together:

| load | all | AES-GCM | checksum and mark | sockets | the rest |
| --- | --- | --- | --- | --- | --- |
| 1 MiB read | 2,254 | 722 | 116 | 803 | 613 |
| 1 MiB write | 4,440 | 1,483 | 342 | 1,019 | 1,596 |

So the cipher was a third of everything. Go's AES-GCM and CRC-32C work on 16 and 8 bytes at a time. Processors since Ice Lake and Zen 3 do AES rounds
and carry-less products on 32 or 64 (VAES, VPCLMULQDQ).

## Options

| option | what it showed |
| --- | --- |
| Wait for Go | 1.27.3 seals a MiB in 244 µs against 1.26.8's 222. Its wide CRC is for another polynomial. |
| OpenSSL | 65 µs with 3.5, but it needs cgo. A brief search found no well-kept module without it. |
| AEGIS | Not built. It changes the wire, and the standard library could not check it. |
| 512 bits alone, with masked tails | The prototype: 58 µs on the Zen 5. On a Zen 3 it gained nothing, and its benchmark silently timed the standard cipher. |
| Two widths from a generator | Not built. The widths differ in some registers' names and four instructions, which the assembler's own `#include` covers with no output to keep current. The price is that `go vet` does not check those functions' frames. |
| **One header, included for each width** | Chosen. |
| The checksum fused into the cipher | Not built. Leaving the checksum out altogether gained only 1.04 to 1.07 in the prototype. |

AVX2 has 16 registers and no masks. So both widths load each round key as they need it, and the assembly takes only whole vectors.
The last bytes go through a buffer in Go, where slices are checked. The prototype did not refuse overlapping buffers; this does, as the standard library does.

`x/sys/cpu` reports VAES only beside AVX-512, so `base/vector` reads those two bits itself. A test compares its answer with `/proc/cpuinfo`, and every benchmark has its path in its name.

A node whose path differs from the standard library's does not start. Falling back would hide a faulty processor that still holds copies.

## The roofline

AES-128 is 10 rounds, and GHASH by Karatsuba is 3 products, for each vector. Folding a CRC is 2 products.
The floors are computed from the ports' throughput as we recall it, which we did not measure. The machines are virtual, so their clocks are nominal, and a core may be shared.

| processor and path | what binds | floor, µs a MiB | measured, in cache |
| --- | --- | --- | --- |
| Zen 3 at 2.45 GHz, cipher, 256 bits | A product every 2 cycles: 6.5 cycles for 32 bytes, with the reduction | 87 | 135 |
| The same, checksum | 4 cycles for 32 bytes, as the CRC instruction itself | 54 | 46, so the clock is above nominal |
| Xeon with AVX-512, cipher, 512 bits | A round a cycle: 10 cycles for 64 bytes. All 24 operations share two ports: 12 | 197,000 cycles: 66 at 3 GHz | 88 |
| The same, checksum | 2 cycles for 64 bytes | 33,000 cycles: 11 at 3 GHz | 14 |

Beyond the cache, one core's memory binds instead: 60 µs a MiB on the Zen 3, and 90 on the Xeon.

## Each change alone

These are µs for a MiB, from `go test -bench . ./internal/transport/seal/gcm ./internal/base/crc`.
The Zen 3 (AMD EPYC, family 25, model 1) was quiet: medians, and the worst run. The Xeon (Intel model 207, Emerald Rapids) had a load of 100 to 230 from other work: one or two runs.

| | Zen 3: standard | 256 bits | Xeon: standard | 256 bits | 512 bits |
| --- | --- | --- | --- | --- | --- |
| Seal, in cache | 272 (342) | 135 (146) | 283 | 149 | 88 |
| Seal, from memory | 258 (317) | 141 (142) | 309 | 145 | 126 |
| Open, in cache | 289 (305) | 137 (152) | 203 | 127 | 97 |
| Open, to memory | 237 (282) | 133 (134) | 335 | 186 | 179 |
| A new key, ns | 895 (1,138) | 945 (1,031) | 942 | 765 | 799 |
| A record of 100 bytes, ns | 167 (171) | 159 (167) | 164 | 175 | 179 |
| Checksum, in cache | 63 (78) | 46 (57) | 58 | 24 | 14 |
| Checksum, from memory | 110 (114) | 61 (67) | 150 | 91 | 89 |
| Checksum, scattered blocks | 204 (215) | 202 (215) | 213 | 202 | 201 |

## End to end

These are MiB for each CPU second of all nodes, from `causeway bench video`, which checks every answer. Builds took turns. Each cell has medians and ranges.

| processor | change | 256 KiB reads from disk | 1 MiB reads from disk | 1 MiB writes |
| --- | --- | --- | --- | --- |
| Zen 3, 256 bits | Cipher, 3 runs | 379 (368–382) to 451 (433–452): **1.19** | 518 (508–530) to 599 (578–600): **1.16** | 258 (255–271) to 313 (308–320): **1.21** |
| | Then the checksum, 4 runs | 405 (381–425) to 420 (384–441): 1.04 | 540 (497–554) to 549 (531–573): 1.02 | 289 (278–302) to 298 (287–312): 1.03 |
| | Both, 4 runs | 360 (328–363) to 436 (376–450): **1.21** | 462 (422–507) to 529 (512–568): **1.14** | 260 (236–266) to 305 (282–321): **1.17** |
| Xeon, 512 bits | Cipher, 5 runs | 495 (390–514) to 568 (430–650): 1.15 | 490 (429–510) to 685 (573–709): **1.40** | 243 (224–255) to 322 (294–341): **1.33** |
| | Then the checksum, 5 runs | 561 (536–640) to 617 (548–653): 1.10 | 649 (625–742) to 753 (636–820): 1.16 | 284 (276–301) to 300 (281–317): 1.06 |
| | Both, 5 runs | 456 (368–471) to 633 (547–656): **1.39** | 474 (463–510) to 706 (655–756): **1.49** | 276 (245–283) to 367 (326–381): **1.33** |
| Xeon, 256 bits | Both, 5 runs | 459 (380–513) to 556 (538–618): **1.21** | 527 (472–541) to 687 (656–712): **1.31** | 229 (203–236) to 282 (256–312): **1.23** |

Only in the bold cells are the ranges apart, so the checksum's own gain is likely but not shown. The Zen 3's first two rows compare a commit with its parent, on 32 cores.
The others compare builds of one commit with paths turned off, and the Xeon's labs had 3 busy cores.

Totals rose by 1.09 to 1.27 on the Xeon, where CPU was short. On the Zen 3, with cores to spare, both changes gave 1.13 at 256 KiB, 1.08 at 1 MiB, 0.97 at 4 MiB and 1.01 for writes.
Its 4 MiB reads gained 1.17 for each core, and its 4 KiB reads 1.03.

## Small writes, and a wrong guess

On the Zen 3, 4 KiB writes were slower in 7 of 8 pairs of runs: 0.98 with the checksum, and 0.91 with both changes. They ran last, in labs that the faster build had written more to.
We suspected the checksum's prefetch, which ran past a lone block into memory that another core uses. Then we timed small writes alone, in 20 pairs for each build, against the standard library.

| prefetch | 4 KiB writes for each core, by fives | scattered blocks, µs a MiB |
| --- | --- | --- |
| Always the next block, as in the tables above | 1.00, 0.95, 0.98, 1.00 | 188 (177–210) |
| Only inside the caller's buffer: chosen | 0.98, 1.02, 0.98, 1.00 | 173 (140–192) |

So the prefetch was not the cause, and the loss of 9% did not come back. A loss of 1% would not show in these runs.
The bounded prefetch stays, since it costs blocks in a row nothing (55 µs against 62) and seems to help lone ones.

## What is left

- Small writes straight after large ones were not timed again.
- The cipher is 1.3 to 1.6 times its computed floor. Closing that would save under 100 µs of the 1,400 to 1,900 that a MiB's read still costs, so the sockets come first.
- The 256-bit path gives the Xeon 87 to 92% of the 512-bit path's ratios. The Zen 3 gains less, and we have not profiled it to see why.
- Arm, and processors without VAES, use the standard library. So does TLS itself, which links now [leave after their handshake](small-requests.md).
- CI tests only the paths of the processor that it runs on, and prints them.

## Second reading

A second reader (a model) went through the cipher and the checksum line by line: bounds, tails, work in place, the counter's limit and the choice of path. It found nothing.
