# Two attaches shared a generation

An independent tester (a model) started a second `attach` on a socket path whose file had been removed while the first still ran. Of 119 acknowledged writes, 58 were
not on the volume. A copy of the workstation's folder did the same.

## Cause

Both took one token from `SOCKET.writer`. The second fenced the first's generation and got a new one. The first then asked for a new generation too. The log found the token listed,
took the call for a repeat, and gave it the second's. Both numbered their writes under it, and the units acknowledged the numbers that they had seen as duplicates.

## Fix

A generation belongs to one incarnation: a nonce that `attach` makes for each writer, and never stores. It goes with the numbering, so it is finer than a nonce for the process.
The log repeats a generation only to that incarnation, and questions about life name it. On a shared volume two attaches are therefore two writers.

Reading the other uses of the token showed three more faults:

- On a volume with an owner, the first `attach` could go on after the second had written and lost its client. An incarnation is now outdated if it goes on from a generation below the owner's.
- Its goodbye ended the second's writer, and freed the volume under it.
- Both changed the file without a lock, so one could drop the other's entry. Each change now holds `SOCKET.writer.lock`. No test covers that race.

A lock for the life of `attach` was not taken. It misses a copied folder, and would refuse a start while the last `attach` is still handing over its goodbye.

## Tests

`TestTwoAttachesWithOneTokenStoreEveryWriteThatTheyAcknowledge` and `TestAnAttachNeverGoesOnAfterItsCopyHasWritten`, in the simulation.

## Cost

One field in the log, the catalogs' owner and the wire. An `attach` that dies between getting a generation and storing it now waits 2 s for that incarnation at its client's return. Speed was not measured.
