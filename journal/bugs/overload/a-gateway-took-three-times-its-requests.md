# A gateway took three times the memory of its requests

Under `write-video` in `bench wide --sets overload`, a gateway peaked at about 1,100 MiB while its budget had admitted 304. There were two causes.

- **Each size of buffer kept its own peak.** The load before it had left 304 MiB of 1 MiB buffers, and this one took as much again in larger sizes. Idle regions go only after two collections, and a collection came only when the heap had doubled. An idle region is now cut again for whichever size needs one.
- **Looking for a clean disconnect made garbage.** A connection that waited for room copied its whole socket twice, every second. That was 309 and 678 MiB in two gateways' profiles. It now takes one pooled copy, and none if nothing more has arrived.

| | a gateway's peak, MiB |
| --- | --- |
| Before | 1,110, 1,095 |
| Regions are shared | 756, 1,025, 923, 563, 1,094 |
| And looks are pooled | 645, 703 |

These are runs of 5 s on four busy cores. The load before it peaks at about 490, of which 150 are left from 48,000 small requests at once. A server's peak did not change.

**A wrong guess.** The first run after the first fix gave 756, and seemed to settle it. The second cause needs a connection to wait for a whole second, so it showed only in the slower runs.
