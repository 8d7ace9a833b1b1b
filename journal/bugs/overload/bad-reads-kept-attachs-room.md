# Through attach, reads of a bad block held up sound ones

It was found by the developers (models), who listed it as a known issue. While a bad block's other copy was away, 40 reads of it kept a sound read of the unit waiting for 4 s.

## Cause

`attach` frees a piece's room when it hears `AwaitsCopy`, but the gateway kept each piece for its whole turn of 2 s before it said so.

## Fix

The gateway says so at once for a first attempt. Later tries hold no room at the sender, and keep the whole turn, so they come no faster than before.

## Tests

`TestReadsOfABadBlockThroughAttachHoldUpNoSoundRead`, which fails without the fix.

## Cost

An `attach` that meets such a block tries another gateway 2 s sooner.
