# Video from disk

## The problem

Most of a studio's bytes are reads of 256 KiB to 4 MiB that no cache holds. At `b0dc396` such a read cost about 3,100 µs of CPU a MiB, summed over all nodes, where its
unavoidable steps add up to 1,000. Each read that missed the cache held a thread, so 12,000 could be inside the disk at once, and Go aborts at 10,000.
And a quiet volume's p99 rose from 0.5 to 20 ms when another volume on its gateway read video.

## What the experiments found

Throwaway prototypes took turns with `b0dc396` on six busy cores, so their ratios are good to about a tenth. Shares are of all nodes' CPU.

| load at `b0dc396` | µs a MiB, or a request | AES | CRC | copies | sockets | files | scheduling | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 MiB from cache | 1,868 | 27% | 3% | 10% | 35% | 12% | 5% | 8% |
| 1 MiB from disk | 3,114 | 21% | 5% | 8% | 27% | 21% | 9% | 9% |
| 4 KiB from disk | 130 | 4% | 1% | 3% | 18% | 18% | 24% | 33% |
| 1 MiB overwrite | 5,185 | 27% | 7% | 13% | 22% | 8% | 14% | 10% |

Alone, in µs a MiB: Go's AES-GCM takes 200 to seal and as much to open, and OpenSSL's with VAES 53. Loopback TCP takes 203 with Reno and 406 with BBR.
A miss takes 482 through the page cache, and 108 with `O_DIRECT`.

| prototype | gain for each core | |
| --- | --- | --- |
| Misses by `O_DIRECT` and batched `io_submit` | 1 MiB from 1.12 to 1.57 times; 4 KiB to 1.58 | built |
| Reno on NBD sockets | 1.11, where BBR is the default | built |
| Large work gives way to the poller | A quiet p99 of 4 ms instead of 40, for 13 to 29% of the hot stream. A plain yield gave 7.8 ms. | built |
| A separate connection for large requests | A quiet p99 of 30 ms instead of 42 | The wait is for the processor, not the socket. |
| Overwrites written once, into layers of a chunk | 1.75 at 256 KiB in sequence, 0.91 at 64 KiB | It changes the disk format. Without folding, files grew to 3.6 times the data; punching each dead range gave 0.65. |
| Socket buffers of 4 MiB, `SO_RCVLOWAT`, `vmsplice` | Nothing | |
| More processors as soon as requests are large | One stream gained a tenth in all, and three lost a tenth for each core | |
| A copy in place of AES, as a bound | 1.6 to 1.7 from cache | Ciphers stay the standard library's. |
| No CRC, as a bound | 1.18 on writes | Carrying checksums end to end could save half of that. |
