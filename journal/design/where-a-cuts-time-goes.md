# Where a cut's time goes

## The question

At half of its peak load, a small lab on a busy host [stalled for 28 ms longer](overload.md#what-the-long-waits-are-and-are-not) with a link cut than without. Nobody knew whether detection or relaying took that.

## The measurement

A scratch build logged each step of every detour. Two gateways, four servers, the managers and the load shared four cores, in a tmpfs. The editing mix peaked at 10,750 requests a second.
Each step lasted 1.5 s, and had one link cut for 0.4 s of it. Figures are medians in ms, with ranges.

| | 2,400 requests a second, 16 cuts | 5,200, 24 cuts |
| --- | --- | --- |
| From noticing the last byte to the ping | 5 (5–7) | 5 (0–9) |
| From the ping to the first probes | 5 (5–7) | 5 (5–8) |
| The winning echo. It was always of the first two probes. | 0.4 (0.2–2.2) | 0.5 (0.3–2.3) |
| **Until the calls are on the detour** | **11 (10–13)** | **11 (9–14)** |
| The step's longest request | 19 (14–32) | 26 (15–91) |
| The same with no cut, in 4 and 6 steps | 13 (11–25) | 20 (15–25) |

**Detection takes nearly all of it, and does not grow with the load.** It is two ticks, after up to one more in which the last byte is noticed. The spread comes later, as the calls that piled up are sent again through a relay on the same cores, or from the host.
The step of 91 ms was on its detour within 13. We had guessed that crowding stretches the patience, or that a second echo is often needed. Neither happened once.

## What was left alone

Nothing was changed. The median is within the target of 30 ms, one step of 24 missed the limit of 80, and we did not see the 28 ms.

| option, none of them built | would gain | why not |
| --- | --- | --- |
| Probe relays together with the ping | 5 ms | Every request that waits a tick for its disk would cost eight more frames, and an echo could beat a pong that is merely behind a large reply. |
| A tick of 2.5 ms | about 6 ms | It doubles a busy node's wake-ups, and most disks' syncs would outlast it and be pinged. |
| Date a byte as it arrives, and not at the next tick | 1 ms | The ping still waits for a tick, so it would follow 4 to 9 ms of silence in place of 5 to 10. |
