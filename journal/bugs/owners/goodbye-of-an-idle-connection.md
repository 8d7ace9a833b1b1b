# An idle connection's goodbye spoke for a lost one

An independent tester (a model) showed it on `attach`'s socket. A process lost its writing connection and said goodbye on another. That freed the volume, and the process later wrote over another machine's data.

## Cause

A writer went by how its last connection ended.

## Fix

The rule for a process that returns now holds after any loss: its goodbye counts only once it has written again.

## Tests

`TestAnIdleConnectionsGoodbyeDoesNotSpeakForALostOne`.

## Cost

A process that drops one of several connections after its last write leaves the volume owned.
