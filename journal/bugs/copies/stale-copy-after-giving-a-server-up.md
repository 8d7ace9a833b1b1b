# A restore served a stale copy whose partner was given up

**Found by** the project's developers (models), who listed it in the manual as a limit.

The manual admitted it. A server that was down had not heard that its partner went on alone, and `--gone` for that partner had its copy served.

## Cause

The catalogs say which servers were down, but that counted only if some disk had been put back.

## Fix

With a server given up, a unit waits if its only copy that takes itself for current was down.

## Test

`TestARestoreServesNoCopyThatWasDownWhileAGoneServerRan`.

## Cost

Such a unit needs `accept-loss` even if its partner wrote nothing alone.

## What failed, and what is left

A copy that fell behind without being marked down, and never heard so, was still served, until [every lone copy was made to wait](../restore/lone-copy-served-after-a-restore.md). To serve a waiting unit unasked
once the missing disk is restored was written and dropped: the record does not say why a unit waits, and it may have diverged.
