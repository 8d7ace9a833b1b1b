# Four histories that could be told apart after all

An independent tester (a model) read [the table of look-alikes](clients-that-look-alike.md), and showed four losses on real processes in which the two histories differ.

## Cause

Each rule used less than the gateway knew.

## Fix

| history | rule now |
| --- | --- |
| On a shared volume, the first write of a later connection arrives after its socket was closed. | A write that is about to replace other connections needs a proof from its client's TCP. |
| A guest with a start opens the volume of an owner that has none. | An owner returns only with the same start, or the same lack of one. |
| A tool writes with a saved guest's tag. | A guest returns only as a guest. So the tool outdates it, and is not shut out by it. |
| A guest with `/own` and no start is saved on `attach`'s socket. | The roster lists it as a guest, and `attach` still knows its process. |

Making that last guest a plain client would have been simpler. But two guests with one tag would then have been one writer, which on a socket they are not.

## Tests

`TestTheFirstWriteOfAClosedConnectionReplacesNobody`, `TestAGuestWithAStartIsNoReturnOfOneWithout`, `TestASavedGuestIsOutdatedByAToolWithItsTag` and `TestASavedGuestOnASocketIsOutdatedThoughItKeepsItsStart`.

## Cost

A replacing write waits one more round trip, which was not timed. A guest needs `volume readmit` after a tool has written with its tag, and on a socket after any other client has. One that crashed without a start needs a release before it is given one.
