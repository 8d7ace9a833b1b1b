# `attach` took an outdated refusal as final

**Found by** an independent tester (a model), on real processes.

**How it showed.** A workstation was added to the writers while g1 was cut off. When its own gateway paused, `attach` tried g1, and every request got `EPERM` from then on.

**Cause.** A gateway refused pieces by its own record, and a refusal did not make `attach` move on. For questions it wanted two refusals, but one gateway could give both.

**Fix.** A piece carries an epoch in which its sender had access. A gateway refuses it only if it has passed that epoch and hears a leader, and otherwise gives it back. It refuses a question only on [the leader's word](old-size-from-a-gateway-that-was-behind.md), so one refusal is enough.

**Test.** `sim` `TestAGatewayThatIsBehindRefusesNoRequestForGood`, which failed on the old code. `TestAttachIsToldAtOnceThatItHasLostItsAccess` checks that true refusals are still prompt.

**Cost.** With no leader, a workstation that has lost its access gets `EIO` at the deadline, and not `EPERM` at once.
