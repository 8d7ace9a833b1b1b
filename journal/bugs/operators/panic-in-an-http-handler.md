# An HTTP handler's panic was logged only for debugging

A design review (by a model, by reading) found it.

## Cause

The HTTP server's error log, which is mostly clients' failed handshakes, goes to the debug level. It also takes panics.

## Fix

`logPanics` logs one as an error, with its stack, and aborts the request.

## Test

`TestAHandlersPanicIsLoggedAsAnError`.

## Cost

None.
