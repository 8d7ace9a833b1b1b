# A manager with another history retired gateways

**Found by** an independent tester (a model), once, on real processes. A developer (a model) repeated it.

**How it showed.** Two managers were put back to before a restore, and all three were released. The gateways joined the log of those two, and at once stopped as "removed". They served nothing until they were restarted.

**Cause.** The third manager still had the restored log, in which the gateways had joined in higher epochs. So it took their processes for replaced, and a gateway believes any one manager.

**Fix.** A manager says so only while it votes and knows a leader. Otherwise it holds the watch, as one that is behind does.

**A wrong guess.** To silence only a manager that does not vote was not enough: one run of three still failed on real processes. A release lets a manager vote on its own log, though no leader ever speaks to it.

**Test.** `sim` `TestAManagerWithAnotherHistoryRetiresNoGateway` fails without the fix, in both cases. Four runs of four on real processes now pass.

**Cost.** A gateway that was removed while it was cut off does not stop until a manager in its reach has a leader. Until then it is as if still cut off.
