# Two restarted managers elected nobody

**Found by** a tester (a model), at seed 910293 of the random simulations, in one run of four. It stayed untraced until the code was read with its symptom in mind.

## How it showed

All three managers ran, and none led. Two said that they had 428 entries, and waited for a leader to send the 429th. The third had that entry, and said nothing. Only `managers release` was offered.

## Cause

A restarted manager abstains in every term that any member has seen, since its disk may have forgotten a vote. It dropped pre-votes for those terms too, without an answer.
In plain Raft, the refusal of a pre-vote is what tells a candidate of a later term. Here the two also never campaign before their logs are complete, so they sent nothing at all.

So the old leader, which had been cut off with one uncommitted entry while another manager's term rose, asked for the same term for ever. Only its log could win.

## Fix

A pre-vote promises nothing, so only a real vote is withheld (`recovery.allows`). Raft then either refuses the pre-vote with its own term, or grants it, and the candidate's next try is in a later term.

**Test:** `TestTheBestLogLearnsOfATermInWhichTheOthersAbstain` gives the same three messages without the fix. `TestChaos` passed 300 seeds with it.
The seed itself no longer plays the same history, so that this was its cause rests on the symptom.

## What failed

The first guess was that the 429th entry had been reported and then lost in a power cut, so that the recovery point was out of everybody's reach. But a restart makes the others ask again, and the lowest point stands.

## Cost

None.
