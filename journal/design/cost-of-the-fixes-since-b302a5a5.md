# What the changes since b302a5a5 cost together

Signed counts on links, records for any number of copies, layers in the store and the shared front-end core all touch a healthy request.
Each was timed alone on busy cores, where a few percent cannot be seen. This compares their sum, and the [vector cipher](vector-cipher.md), on a quiet machine.

b302a5a5 and 75243569 took turns three times on 32 cores of an AMD EPYC without AVX-512. The cells give each run in order.

```sh
causeway bench io --duration 3s --size 512MiB --loads read-4k,write-4k,mix-4k,read-1m,write-1m
causeway bench cuts --rows link,server-killed --trials 2 --labs 4 --iops 1000
```

| | b302a5a5 | 75243569 | ratio of medians |
| --- | --- | --- | --- |
| 4 KiB reads a core | 27,437; 30,721; 24,224 | 27,660; 26,897; 25,444 | 0.98 |
| 4 KiB writes a core | 4,776; 5,445; 4,608 | 4,862; 5,207; 4,501 | 1.02 |
| 4 KiB mix a core | 8,748; 9,137; 7,475 | 7,928; 8,539; 8,423 | 0.96 |
| 1 MiB reads, MiB/s a core | 483; 505; 383 | 496; 557; 614 | 1.15 |
| 1 MiB writes, MiB/s a core | 247; 253; 213 | 278; 301; 269 | 1.13 |
| Worst stall at a cut link, ms | 23; 27; 19 | 37; 19; 14 | |
| The same when a server is killed | 101; 35; 38 | 45; 41; 60 | |

Only the large requests' medians lie outside the old range. A loss of up to a tenth on small ones would not show in three such runs.
The total of small writes was 23,500 to 27,300 a second, against 23,800 to 28,000.

An earlier attempt is of no use: the host held the processors back for longer than they ran, and both builds stalled for 2 to 4 s.
