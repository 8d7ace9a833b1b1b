# Three questions for many machines

One machine has no real round trips and no power to lose, and its nodes share one disk and 32 cores. That leaves three questions.

1. **Do [hedged reads](hedged-reads.md), [quick drops](three-copies-timed.md) and [the windows](overload.md) keep their gains, without false drops,** where a round trip takes milliseconds and each server has its own disk?
   Do real power losses cost three-copy volumes and snapshots nothing? About twenty machines can say, with b302a5a5 taking turns on them.
2. **Were [the fleet's waits of 93 s](fleet-on-separate-machines.md#the-whole-fleet) the queue that [one narrow port reproduces](client-segments.md), and are they gone?**
   That needs each client's socket recorded at both ends, and a load that steps past a gateway's limit. A few dozen machines can say.
3. **Do 400 servers and 120 gateways serve 900,000 IOPS from 9,000 clients,** with no hung connection, and with each fault's stall within 100 ms of the same run without it?
   Is the [isolated rack's regression](a-rack-at-full-size.md) only that of shared cores? This is run once, after the other two are answered.
