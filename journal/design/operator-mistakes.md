# Refusing or undoing an operator's mistakes

Three ordinary slips lost data or left a door open at dfbefa1. `volume delete` destroyed a mounted volume within a
second. `credential revoke NAME` revoked only the certificate in the operator's folder, so the one from before a renewal
could still write. A rack typed `R1` for `r1` put both copies of units on one machine. The options below were weighed by
reading the code. Only the chosen ones were built, so there are no figures for the others.

## The trash

A trashed volume stays among the log's volumes, so every rule that keeps units whole applies to it unchanged. It only
loses its name, and deltas tell gateways that it is deleted.

- **Time.** A wall-clock deadline would empty the trash when a leader's clock jumped a week. The log already had a clock
  that cannot run ahead, for cooldowns, so the trash uses it. It runs late instead: it stops while there is no leader, and
  each change of leader loses up to 10 minutes, the time between the entries that save it.
- **The deadline is fixed at the deletion.** Read from the setting each time, `trash-for=7m` typed for `7d` would destroy at once.
- **After a restore nothing in the trash expires.** The lost log may have brought the volume back into use. Starting its
  time again would only have put that loss off for a week.
- **Emptying names deletions, not volumes.** Between the question and the answer, a volume can be brought back, used and deleted again.
- **Who has it open.** The log knows owners, but not readers or clients that have yet to write. Gateways' reports could
  list their volumes, but would grow with them and be a second old, so a delete straight after a disconnect would be refused
  and one straight after a connect allowed. The leader asks the gateways on the spot. A client that connects between that
  and the commit is missed unless it has written; the trash is the remedy.
- **A forced deletion keeps the owner**, and fences its writer. If it freed the volume, another client could write after
  an undelete while the first still had its file system mounted.

## Revoking a name

The authority works offline, so the log does not know what it has issued, and cannot list a name's serial numbers.

| option | why not |
| --- | --- |
| Record each issue in the operator's folder | It misses what the release issued, and other operators' folders. |
| Refuse certificates dated before the revocation | An issuer whose clock was ahead escapes it, and one that is behind cannot issue a new one. |
| Revoke the name, then admit new serials one by one | Every later renewal would need the managers. |

Chosen: the log records the name with the revocation's epoch, and a new certificate carries that epoch in its subject.
One without it is older. An issuer that has not heard of the revocation makes a certificate that is refused, which is the
safe way to be wrong. `issue` and `renew` ask the managers, and the folder that revoked also keeps the epoch in a file,
for the day when the revoked name is the only manager's.

## Racks

The check is in the log's state machine, since two servers may join at once. The release's entries must replay as they
did, so it is skipped for entries of earlier formats. A first version put a flag in the join for that; the entry's format
already says the same, and covers restores too.

Refusing every address that another rack's server has on record would have deadlocked two ordinary jobs: two machines that
swap addresses, and a machine of several servers that changes racks. Each has a narrow exception. The second needs one
bit in the log, or a server left behind in the old rack would pass as one that the release had admitted.

Addresses are compared as written, since the state machine cannot ask DNS. One machine under two addresses is not seen.

## The stored lab

`internal/testbed/e2e/testdata/dfbefa1.tar.gz` is a lab that the release left after a kill. What each volume should hold was made by
running the same qemu-io commands on plain files, so it does not come from the program under test. It has no credentials:
they hold keys, and dates that would one day fail the test.
