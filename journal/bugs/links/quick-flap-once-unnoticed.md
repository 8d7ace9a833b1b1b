# A quick flap once went unnoticed in a test

**Found by** a developer (a model), in a run of the tests.

`TestAQuickFlapNeverPassesForCalm` failed once on a loaded machine: the link was still up after 301 flaps. We have not found why, and the test is unchanged.

| what we tried | result |
| --- | --- |
| About 70,000 runs of its first stage, with several seeds and processor counts | Each found the link impaired within 80 flaps. So the failure is no long tail of that. |
| 400 runs with the calls shifted against the flaps | All within 60 flaps |
| 400 runs with no detour for the first 1 to 8 flaps | All within 60 flaps |
| 8 runs whose relays flap too, so that no detour is ever found | Seven never found it impaired, and one after 280 flaps. |

The last row is the only state that we found with the same symptom. From reading the code, calls that stay on the link take its delays for a queue,
because the simulated network counts no retransmissions. A kernel does count them. We found no way for the test itself to lose its relays.

**Cost.** None, as the product is unchanged.
