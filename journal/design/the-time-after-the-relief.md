# Where the time goes, after the relief's redesign

## The questions

One machine has no real round trips, and only the full size has 520 nodes at three managers' ports. So these need many machines.

1. What have the relief's redesign and the receipts on disk cost a request and a stall, against dae66154? Forty-eight machines can say.
2. At full size, do the rounds with the managers explain [the median of 36 ms](where-the-time-goes.md)? One turn with `never_put_back` can say.
3. What gives way first at full size, in a fault and past saturation?
4. What do one request for each pair, and fewer rounds, then gain? Forty-eight machines first, and the full size once.
