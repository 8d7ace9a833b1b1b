# Advice that named the wrong cause

**Found by** testers (models) who followed the manual on real processes.

| fault | what was said | cause | now | test |
| --- | --- | --- | --- | --- |
| A node's credential expired or was revoked | Suspect its network; `/healthz` passed | A verdict knew only of links. | The health check fails on expiry. A verdict names the credential of the node's last report. | `TestStatusBlamesACredentialThatNoNodeTakes` |
| Every manager's disk was full | Check that the managers are running | The client added that to every error. | It is left out when a manager has given a reason, and `status` names [stalled managers](../operators/hung-managers-looked-healthy.md). | `TestAManagerThatGivesItsReasonIsNotTakenForStopped` |
| A server held units of the trash | Drain it | The refusal only counted units. | It names the trash. | `TestARemovalSaysThatTheTrashIsInItsWay` |

**What remains.** A manager that has restarted has no last report of a node that is shut out, and suspects its process or network. A revoked `attach` cannot tell why gateways hang up, so its messages only list the credential among the causes.

**Cost.** A few bytes in each report.
