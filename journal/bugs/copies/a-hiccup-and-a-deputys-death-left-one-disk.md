# A hiccup and a deputy's death left one disk

**Found by** a model that traced stalls on 48 busy machines. One kill put up to 282 writes on one disk there, mostly because the dead server was the deputy of a copy that had been dropped for a hiccup.

**How it showed.** In a simulation a secondary pauses for 70 ms, and its deputy is killed in the middle. The deputy was dismissed before the copy woke, and two writes were acknowledged on one disk.

**Cause.** A killed server is given up within milliseconds. The primary asked for that without looking at the dropped copy, which was about to count again and needs no deputy for that.

**Fix.** An unreachable deputy is not dismissed for 80 ms after the drop, or for 240 ms if the dropped copy is catching up by then. A verdict on that copy's server ends the wait.

**What failed.** We tried to cover any copy that is nearly back, by waiting for it and by judging it as if there were no deputy. With a disk that took 70 ms for each sync, half of the schedules still went to one disk.
Such a copy's sessions keep ending, and its server soon calls itself slow. That is a second fault, so we took the wider rule out.

**What remains.** A copy that takes over 240 ms to return is not waited for. A lab on starved cores put three writes on one disk in one of four kills, which may have been that. It was not traced.

**Test.** `TestADeputyThatDiesDuringAHiccupPutsNoWriteOnOneDisk`.

**Cost.** If a copy and its new deputy are both really lost, clients wait up to 80 ms longer.
