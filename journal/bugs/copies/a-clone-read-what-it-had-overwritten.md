# A parent's bad block failed in a clone that had overwritten it

An independent tester (a model) rotted a block on both of a parent's copies, and overwrote it in the clone. Each block could then be read alone, but a read or an unaligned write that also touched an inherited neighbour got `EIO`.

## Cause

The gateway read a request's whole range from the parent, and copied both edges of a write up, whatever the clone had itself.

## Fix

A read asks the parent only from its first inherited block to its last. If that meets a bad block, each inherited run is read alone. That includes a block whose other copy is away, which would have waited until the deadline.
A write with two edges first asks the clone which it inherits. Naming them in the refusal would have changed the wire.

## Tests

`TestABadBlockThatACloneHasOverwrittenFailsNoRead`, with the other copy rotten or away, at a gateway and through `attach`. All four fail without the fix.

## Cost

Two reads of one byte, for a write that covers parts of two blocks and needs the parent. A read across a bad block makes up to 128 more calls.
