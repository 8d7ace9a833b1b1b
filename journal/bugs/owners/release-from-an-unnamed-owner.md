# A confirmed release took a volume from an owner that it had not named

**Found by** an independent tester (a model), on real processes.

**How it showed.** The question named a client that was away. An editor mounted the free volume before the answer, and was fenced.

**Cause.** An empty owner in the command meant both "nobody" and "anybody".

**Fix.** The command lists the identities that the volume showed, and the log refuses it if any other writes by then. That covers a shared volume's new writers too.

**Test.** `sim` `TestAReleaseSparesAWriterThatTheOperatorWasNotShown`.

**Cost.** A field in the log's format 5, and `shown` in the API.
