# A limited program held up its neighbour on attach's socket

An independent tester (a model) limited one tag on a shared volume. Another program on that socket waited 13 s to write 4 KiB.

## Cause

The socket's programs are one writer, which had one line.

## Fix

Each identity has a line. The single line had also kept a closed connection's write from landing on a later one of another connection. So a write that leaves a line now meets the rule of `closing.go` again: it goes only while its connection is open, or has said goodbye.

Letting a write pass only those that it does not overlap was rejected by argument: the program with no limit would still wait, and with its memory.

## Tests

`TestALimitedProgramHoldsUpNoOtherOnItsSocket` waited 15 s without the fix. It also closes the limited program with a write to the same block in line.

## Cost

Two programs' unanswered writes to the same bytes can land in either order, as those of two workstations can.
