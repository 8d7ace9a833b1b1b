# A goodbye far into a TLS connection was not heard

It was found by the developers (models), who listed it as a known issue. In an outage, a client sent `DISC` behind a full connection and kept its socket open. Through TLS it stayed the owner for as long as its requests waited.

## Cause

A plain socket can be peeked at whole. TLS must be decrypted, and the reader kept only 128 KiB of that.

## Fix

While that buffer fills, it doubles, up to the 32 MiB that Linux lets a socket hold. Its memory is staging memory, and is given back once all has been read.

## Tests

`TestAGoodbyeIsFoundFarIntoATLSConnectionThatStaysOpen`, on real sockets, with 2 MiB before the goodbye. It fails without the fix.

## Cost

A connection that has waited a second copies its buffer twice a second. All such buffers share at most 80 MiB with iSCSI's immediate data, so they can make a new session's allowance the small one. With none left, a connection sees only 128 KiB, as before.
