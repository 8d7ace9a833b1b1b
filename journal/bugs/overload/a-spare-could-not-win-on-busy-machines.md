# A spare gateway could not win its race on busy machines

## How it showed

A narrow gateway was known to cost `attach` 190 to 450 ms, though a quiet lab gave 36 to 56 and the simulation under 50. A fixer (a model) timed it again beside other labs, and got 150 to 2,000 ms.
Adding 2 ms of jitter to each simulated message showed the same: writes waited 300 to 600 ms behind a port of 25 MiB/s, and with 4 ms they waited 2 s behind one of 4.

## The cause

The spare must [move data half as fast again](../../design/a-sick-gateway.md#the-rule) as the workstation has just been served. Its rate was a race's bytes over its whole time.
But the scheduler keeps a narrow port's queue at the workstation, so a race often has only 256 KiB. A write takes 14 ms on such machines, whatever its size, which made 18 MiB/s.
A trace showed the spare answering every piece first, race after race, and losing. Each loss doubled the rest.

A workstation that is 20 ms away fared worse. All its requests were late, so the rest was a second before the port narrowed, and a race's 40 ms were half gone on the way.

## The fix

A race's time leaves out what no gateway can shorten: the time for which the server held the piece, and the shortest round trip that the scheduler has seen, beyond 2.5 ms. That distance is added to the wait that counts as late, and to a race's limit.
The data must still cross the workstation's own port within the time that is left, so that port makes no spare win.

These are the longest waits in ms of writes of 256 KiB at 31 MiB/s, in three runs of the simulation.

| option | 2 ms of jitter, 25 MiB/s | 3 ms, 10 MiB/s | 4 ms, 4 MiB/s | 4 ms, 25 MiB/s |
| --- | --- | --- | --- | --- |
| Only the distance | 324–585 | 206–1,073 | 1,957–2,162 | 334–364 |
| And races of 80 ms, in four runs | 299–557 | | 2,224–2,810 | 315–402 |
| **And less the server's time** | 42–52 | 67–96 | 157–481 | 66–468 |
| Less the median of timely requests instead | 46–78 | 61–80 | 70–402 | 344–362 |
| Both | 41–42 | 57–101 | 44–322 | 71–346 |
| Both, and no longer rest after a race whose every piece the spare won | 40–54 | 75–99 | 114–303 | 45–445 |

The median adds a state that a narrow port could teach, and gains nothing clear. At 20 ms away, the distance alone took a film behind 25 MiB/s from 1,170–1,592 ms to 154–161, where it waits 81 with no fault.

`TestAttachLeavesANarrowGatewayThoughEveryTripIsLong` waited 488 to 845 ms in 10 schedules before, and waits 35 to 61 in 100 now. Where the cause is elsewhere, up to 10% of the pieces go through other gateways, as before.

On real processes, `bench cuts --rows attach-narrow --iops 1500` ran on four EPYC cores of a shared machine, whose stolen time was not recorded. The runs were not in turn, so they show no more than the level.

| | the machine's load | each trial's longest wait, ms |
| --- | --- | --- |
| Before | Over 70, and rising | 36, 55, 149, 143. With no fault: 11, 13, 33, 124. |
| After | About 200 | **317**, 68, 102, 145, 56 |
| After | 40 to 110 | 36, 69, 42, 99, 56, 44 |

The 317 was not traced.

## What is left

With 4 ms of jitter for each message, a write takes 35 ms with no fault, and a narrow gateway still costs up to half a second. The jitter of the trip itself is still taken for the spare's slowness.
