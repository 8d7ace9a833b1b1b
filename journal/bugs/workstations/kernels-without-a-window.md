# Replies would have hung before Linux 5.4

An independent tester (a model) saw it by reading. It was not run: no such kernel was at hand.

## Cause

A socket is given only what `tcpi_snd_wnd` has room for. Linux 5.4 added that field. An older kernel leaves it zero, so no reply would be sent.

## Fix

An NBD server on TCP checks the length that `TCP_INFO` returns, and ends with an error if the field is missing. The manual states the minimum.

## Tests

Every test that serves on TCP passes the check. The refusal itself has no test.

## Cost

Gateways, and `attach` on a port, no longer run on older kernels, unless those have the field backported.
