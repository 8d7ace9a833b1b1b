# Operators' roles

## The problem

Every operator's credential could destroy every volume. So a help desk that only released volumes, or a screen that only showed the page, had that power too.

## The rule

A certificate already names a role, so there are two more: `viewer` and `helpdesk`. The leader checks it as it runs a call, and logs each command with its operator.
A question is a viewer's, and a command an admin's, unless `admin/roles.go` says otherwise. So a new command is closed by default.

| option | what became of it |
| --- | --- |
| Grants in the log, for each name and volume | Not built. A restore would have to recover them, and one that was put back would return a withdrawn right. |
| **The role in the certificate** | Chosen. It adds no state. A role covers all volumes, and changing one means revoking the name and issuing it again. |

## The exceptions

- A backup of the managers is a question, but holds the cluster's keys. It is an admin's.
- A lock destroys nothing, but nobody can undo it, and it keeps a volume's room for as long as it says. It is an admin's.
- A help desk's `volume release` can cost the old owner what it had not yet written. That is the job.

## What was found

An independent tester (a model) gave about 75 commands in each role, and none changed anything beyond it. But a help desk could take all of a volume's 64 snapshots, which stopped the schedule.
Its requests now leave room for all that the schedule may keep, and four more, for its turnover and for backups.
