# Level 8, and what became of level 6

## The problem

The next features need new messages, log commands and rules. A release supports two levels, so adding level 8 retires level 6. That was the first time that `OldestLevel` moved, and it showed [a skipped migration](../bugs/restore/raising-the-level-skipped-a-migration.md).

`placement` also had 150 guards for old formats, and 2,773 lines of old rules that call live code. Each change to a rule risks changing what a released entry does.

## Options for the old rules

| | a frozen copy, `oldlog` | guards, recorded logs, and results in commands |
| --- | --- | --- |
| Lines in `placement` | 14,328, with no guard | 17,185 |
| Lines beside it | 13,031 | 0 |
| Changing an existing rule | Free, once | Needs a guard |
| The next release | Needs another copy, or guards again | Commands that carry a result need neither |
| Recorded logs | Still needed, since the copy imports `cluster`, `wire` and `snapshots` | Needed |

A review (a model) built the frozen copy as a trial. It applied entries up to level 7, and handed `placement` a snapshot. All 6,869 recorded logs replayed unchanged, and the two packages agreed on 67,425 entries at level 7.
The switch between them in the manager was never built, and the trial was not committed.

**The copy lost.** It adds 10,000 lines, which nobody may edit and every rename must visit, and it solves the problem for one release only. The cause is that the log stores questions and each manager computes the answer.
So a new command carries the leader's result, as `Restored` and `Placed` do. The log checks that it still fits, and stores it. Its rule is then never replayed.

## What was recorded

- 7,738 logs of ca46262b, with 916 kinds of command, refusal and decision. With the five earlier releases they replay in 17 s.
  The recorder wrote a test's unlogged command at the newest level, though it is applied at the state's. That made no difference while there was one level. It now writes the state's.
- Labs of b302a5a5, c42e6f0d and ca46262b, killed with writes in their journals. The archives had ended at 54d7575, so no test opened a released snapshot or clone. The last two labs have both.
- A store of format 5, with runs of blank chunks and a fenced writer's numbers.

## What was deleted, and what stayed

About 30 checks for level 6 went, with the stand-ins that only they reached: the leader's own check of a removal, `asTrim`, and the doubt of a new process's links. Four known issues went with them.
One check, `Release.Supports(7)`, would have turned false at level 9 and silently withheld a field.

These stayed:

- **Checks in rules that an entry reaches,** such as `lostAt`. Old logs need them.
- **Numbered nonces and the short stall header,** since an `attach` of level 6 is still accepted.
- **Three checks in commands and `attach`.** Those have no level of their own, or share level 7 with ca46262b, so they can meet its cluster at level 6.
- **The store's writer of format 4.** A store keeps that format until a delta brings the level. To drop the writer, `Open` would have to convert a store on a full disk before it replays, and the tests of a hung index would lose their subject. That would save about 30 lines. It was not tried.

## A risk that remains

ca46262b at level 6 shares level 7 with this release, so their managers link. If an operator skips `upgrade finish` and rolls on, the first new leader raises the log to 7 unasked. All migrations run, but nothing first warns of the writers that a group of readers demotes.
To refuse would also refuse the logs of every earlier release, which must open. The changelog's first step is to check the level.
