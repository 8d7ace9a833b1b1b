# A failed `managers add` held up the next restart

An independent tester (a model) added a manager that did not run. After a power cut the three real ones waited for it.

## Cause

It stayed in the roster as a learner, and a census waits for every member.

## Fix

Nothing is committed until the new manager has answered. Ignoring silent learners was not taken: one may have been given its vote since. A member is also given no new
address while it answers that it runs at another, which a second tester suspected by reading.

## Test

`TestAManagerThatNeverAnsweredHoldsUpNoRestart`, `TestAMemberIsGivenNoAddressThatItDenies`.

## Cost

A manager must move before its new address is recorded.

## What failed, and what is left

One that answers and dies before it has caught up stays a learner. The command says what it costs not to remove it.
