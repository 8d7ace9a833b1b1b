# A repeated key acted after 4,096 other commands

**Found by** an independent tester (a model), on real processes.

**How it showed.** A `delete-volume` was repeated with its `Idempotency-Key` after 4,096 other commands, and destroyed the volume that had the name by then.

**Cause.** The log dropped a key with its answer, and no page stated that limit.

**Fix.** The log keeps a million more keys without their answers, and refuses a repeat of one. The API's page states both limits.

**Test.** `TestARepeatWhoseAnswerHasBeenDroppedDoesNotAct`.

**Cost.** Up to 9 MB in a snapshot or backup, and a search of those keys for each command. Not measured.

**What remains.** Keys have no order or age, so any bounded memory forgets some. A restore also lacks those between its backup and the last 4,096. A deletion that gives `id` depends on neither.
