# Stories with failing deputies

## The problem

About 150 stories turned deputies off, through 70 calls of `WithoutDeputies`. Most need a write that only one disk has, such as those of accepted losses, old disks and kept files.
So they played a setting that nobody uses, and none of them passed through the naming and the dismissal of a deputy. That had hidden several losses.

## The options

| option | result |
| --- | --- |
| Leave deputies on | 104 of 151 failed. Their messages were those of a missing premise: no unit waited, no file was kept, or a read that should fail succeeded. We read the messages, and did not trace each. |
| A deputy's log so small that it fills | Not tried. Most of these stories write a few blocks. |
| **Deputies whose disks cannot create a log** | 142 of 153 passed unchanged. The unit is given a deputy, dismisses it, and writes alone with an approval, all under the default settings. |
| Play each story both ways | Not built. It would take five more minutes of processor time, to test the setting that nobody uses. |

`FailDeputies` is the third. `WithoutDeputies` is left in the stories of the slower ways to drop a copy, such as a rack's verdict, which a quick drop forestalls. It also stays in a few that count reads or name the kept copies exactly.

## What it showed, and what it does not

The 125 changed stories were played under 28 to 30 fresh schedules, and not the usual 100: the machine was too busy. The only failures were those of `TestPausedManagersCostUnderAFrame`, in a case that has two copies and no deputy.

A deputy that fails at once keeps no write. So these stories still say nothing of a closed log that has some. The stories of [closed logs](closed-logs.md) do that.
