# A quick flap once went unnoticed in a test

**Found by** a developer (a model), in a run of the tests.

`TestAQuickFlapNeverPassesForCalm` failed once on a loaded machine: the link was still up after 301 flaps. The first search did not find why.

| what we tried | result |
| --- | --- |
| About 70,000 runs of its first stage, with several seeds and processor counts | Each found the link impaired within 80 flaps. So the failure is no long tail of that. |
| 400 runs with the calls shifted against the flaps | All within 60 flaps |
| 400 runs with no detour for the first 1 to 8 flaps | All within 60 flaps |
| 8 runs whose relays flap too, so that no detour is ever found | Seven never found it impaired, and one after 280 flaps. |

The last row is the only state that we found with the same symptom. From reading the code, calls that stay on the link take its delays for a queue,
because the simulated network counts no retransmissions. A kernel does count them. We found no way for the test itself to lose its relays.

## Found at last

Once [simulations replayed](../../design/simulations-that-replay.md), the test failed in 2 of 300 schedules, after the link had been found impaired. A build that printed each probe and outage showed why.

One outage lasted 3.4 s and stayed undecided, since its delay might have been a queue. So nothing started the calm again. When its pong came, the whole outage counted as time in which probes had passed, and that was more than the 3 s which heal a link.

**Fix.** The time of an outage is no longer counted as calm on an impaired link (`history.recover`). The last case of the transcript `flaps` fails without that.
Starting the calm again at every such outage was the alternative. It would keep a link impaired for as long as its peer is short of CPU, so it was not tried.

**Cost.** An impaired link to a peer that pauses heals later, by the length of those pauses.
