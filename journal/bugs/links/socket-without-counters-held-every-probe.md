# A socket without counters held back every probe

`TestARelayCanNeitherReadNorChangeACall` never ended in about one run of ten: a call waited for ever for a new detour.

**Cause.** A connection holds probes back while TCP has yet to deliver an earlier one. The test's tapped sockets have no counters, so nothing ever counted as delivered.

**Fix.** A socket that shows no acknowledged byte at all, not even its handshake's, holds nothing back. The test now fails on an unanswered call, where it used to hang.
