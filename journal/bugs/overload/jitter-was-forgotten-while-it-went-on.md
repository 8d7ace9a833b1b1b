# A gateway forgot the managers' jitter while it went on

**Found by** CI, in `TestAGatewayKeepsItsRoundsAmongJitterAndIsQuickAgainAfterIt`: "the servers made 4 rounds". It failed under about one schedule in 60.

## Cause

We replayed a failing schedule, and printed each round's time beside the gateway's [patience](../../design/rounds-among-jitter.md).
The managers were 25.2 to 25.4 ms late ten times a second, and the patience was 50.7 ms. Then it fell to 25.343 ms, and the next round took 25.364.

The patience is twice a record, which is halved at a stroke when it is 2 s old. Only a delay at least as long renewed it.
So twenty delays that each fell short by some microseconds counted for nothing, and half of twice the record left no margin at all.
On real machines, steady jitter would now and then have sent a gateway's rounds to the servers in the same way.

## Fix

A record gives way to any delay that is longer than what smooth halving would have left of it (`repeated.renew`). Smooth halving keeps the order of two delays as they age, so the one that is dropped would never have been the longer again.
The record is still read in steps, so one that is not renewed counts in full for 2 s, and is forgotten as soon as before.

`TestJitterIsNotForgottenWhileItGoesOn` fails without the fix, after 2.1 s.

| not chosen | why |
| --- | --- |
| Reading the record smoothly too | With one delay a second, the patience would fall to just that delay (computed). |
| Three times the record | Paused managers would cost half as much again. |
| The same rule for the links' records | Their excuses are three times the record, so a halving leaves a margin. Not tried. |

**Cost.** Two exponentials for each round. Not timed.
