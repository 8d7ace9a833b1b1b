# A slow reader's first write got EIO

An independent tester (a model) showed it on a healthy cluster, with a client that left a reply unread for 18 s while a viewer had the volume open. The last release served it.

## Cause

A claim beside a later connection needs a proof from the client's TCP. A full window gives none, and that wait counted against the write's deadline.

## Fix

The wait for a proof has no deadline, and is given back to every waiting write. It ends when the client reads, or its connection ends.
A keepalive's answer was not taken as the proof: a socket that is shut down but not closed answers those too.

## Tests

`TestClientThatSendsAllBeforeItReadsIsServed`, on real sockets. It had stopped asking for a proof. It now checks that the write waits for one, and reads only after the deadline.

## Cost

Such a write keeps its memory for as long as its client is silent. By reading, a client that will not read before it has sent more than a connection's 64 MiB now waits for ever in that case, where it got `EIO`.
