# A ping in flight caused a needless detour

**Found by** a developer (a model), who ran `TestAPeerThatIsBehindOnOneConnectionIsNotGoneRound` in a loop and traced it.

**How it showed.** The test hung in about 1 run of 70. The gateway took a detour round a server that was only behind.
The detour's reader then waited on a mutex that the test's sleeping handler held, and virtual time stopped. No answer was wrong.

**Cause.** A peer says that it is behind only if all that it has sent is acknowledged. That is not so for the moment that its routine ping is in flight.
One echo that left in that moment won the search, although every earlier one had said "behind".

**Fix.** Once a peer has said that it is behind, a denial counts only if a probe that left after it is denied too. That probe is sent at once.

**Tests.** `TestAPingInFlightFromAPeerThatIsBehindCausesNoDetour` moves the ping across the waves of probes. It failed in 8 of 8 runs without the fix.
The older test's handler now stops waiting when a detour is taken, so that the test fails and does not hang: it did so in 2 of 227 runs without the fix. Its limits and workload are unchanged.

**Cost.** A link that is cut while its peer is behind is left one probe's round trip later. Not measured.

**What was not done.** The peer could ignore bytes that it has only just sent. But it would then say "behind" at first when a cut has blocked its writer, and that would slow an ordinary detour.
A peer that always has bytes in flight still never says that it is behind.

## On real processes

We could not reach the bug there, so only the simulated network shows what the fix gains.

Six fio clients overloaded four servers on four cores, with nothing cut. In 30 s the fix's parent took 1 detour and the later code 2, which tells nothing. So both sides of the fix were built again with a log line that lists a search's echoes.

| in 130 s | searches that heard "behind" | and then a denial | detours after such a denial | other detours |
| --- | --- | --- | --- | --- |
| before | 87 | 3 | 0 | 5 |
| after | 97 | 0 | 0 | 10 |

Real servers do say that they are behind, and then deny it. But no detour followed in those three searches. Every detour that was taken followed a single echo that did not say "behind", which the fix does not touch.
