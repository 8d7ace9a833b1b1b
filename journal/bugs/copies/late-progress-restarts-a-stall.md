# Old progress restarted a stalled copy's wait

**Found by** CI, when the check from outside failed in `mend-copy-that-does-not-fit`: 20 s after a server began a copy that cannot fit, `status` did not name it.
It had failed once before on a loaded machine. We guessed at a slow refill, and did not look. That guess was half right, and the failure then blocked a whole landing.

**How it showed.** With the servers' ports at 30 MiB/s, `status` still named nothing 15 s after the server was full. A patched build printed what each report had left: 75 MiB, then nothing for 37 s, then 64 MiB.

**Cause.** A primary reported a copy only while it ran. A full server refuses each attempt within milliseconds, so the last progress of the first attempt was heard of whenever a report
happened to fall inside a later one. The leader took that for new progress, dropped its note, and began `rebuild-after` again. A chunk also counted as done once it was sent, so a refused one could do the same.
A unit could stay on one copy for two or three times as long as promised.

**Fix.** A chunk is left until it has landed. What a failed copy had left stands in every report until the next attempt has compared itself (`replica/progress.go`).
Each report names the process that it measured, so that word from before a restart is not taken for the start of a refill.

**What failed.** At first that word went in one report only. An independent tester (a model) still saw the wait restart in 2 rounds of 95: the leader reads only the latest report, and can miss one.
The second form had `status` show such a copy as running, which `TestSeeds` caught. The word is now marked as stopped.

**Test.** `TestProgressIsReportedWhenItHappensAndOnlyThen` fails without either half. The scenario with narrow ports failed before the fix, and held in 4 runs of 4 after it.

**The scenario was wrong too.** Its 20 s included the time to write 512 MiB, which is up to the machine's disk: at 40 MiB/s a correct system fails it. It now looks 15 s after the server has stopped growing.
The old wait left at most 17 s for that, as the copy takes 2.6 s at `copy-rate-server`. Its check that nothing moves now always comes after `rebuild-after`.

**Cost.** Reports list the copies that keep failing. Speed was not measured.
