# A new leader let a dead server with `kept-*` files be removed without a question

**Found by** the developer (a model) who added the question, as a gap in it.

**How it showed.** A drained server with a kept file stops, and the leader changes. `status` no longer named it, and `node remove` did not ask.

**Cause.** Only the server's reports said so, and those end with the leader's term.

**Fix.** The leader tells the log when a server's report changes. A server counts its files before its first report.
Asking about every server that has not reported was not built: it would stop scripts that remove dead servers.
A file that is written in a server's last second, or while it has no leader, is unknown until the server reports again.

**Test.** `sim` `TestALeaderThatNeverHeardADeadServerKnowsOfItsKeptFiles`.

**Cost.** A log entry when a server's first file comes and when its last goes. A field in log format 5.
