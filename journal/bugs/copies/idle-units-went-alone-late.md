# Idle units went on alone late

**Found** as a stated cost of [spreading a lost rack's work](../../design/the-work-of-a-lost-rack.md), and listed as a bug by an independent tester (a model).

**How it showed.** After a server was called down, its partners' idle units still counted on it for up to 2 s in a large fleet. A partner that restarted in that time had to wait for the dead server, or for an operator.

**Cause.** Each partner slept for a random time before it asked the log.

**Fix.** It asks at once. The managers already spread that news over 2 ms for each node, and idle units still ask a few at a time, behind those that have clients.

**What was not done.** The log could drop the copy with the verdict. But it cannot know that the survivor is not on an old disk, and the dropped copy would be overwritten on its return.
So a survivor that restarts before it has heard the verdict still waits, as any two copies that go down together do.

**Test.** `TestIdleUnitsGoOnAloneAsSoonAsTheyHearTheVerdict` loses a rack of 12 among 36 servers, and allows 120 ms. It failed before, at 160.

**Cost.** In a fleet of 500, a lost rack's idle requests reach the leader within about 1 s, not 3. That size was not run.
Among 18 servers, an isolated rack stalled requests for 110, 143 and 101 ms, in turn with 96, 77 and 66 at c42e6f0d. That build has [other fixes](../operators/gateway-was-cloned-with-its-server.md) too, and this one was not timed alone.
