# A second restore kept a volume's old owner, bars, lists and size

**Found by** an independent tester (a model), on real processes.

**How it showed.** A restore with `--gone` saw no disk with a volume's newest description. When the server returned, a second restore served its data under the old one: a barred client wrote over its successor's data, and a volume of 48 MiB had 8 and was open to all.

**Cause.** Descriptions were ranked by when they were saved, and after the first restore the log repeated the old one at later epochs. That restore also skipped generations, so a returned copy's unknown writer looked accounted for.

**Fix.** A description has the dates of its parts' last changes, which a restore leaves alone, and the span of epochs that each restore could not see. A returned description from such a span is merged in: the larger size, the later word of an operator, and the later owner. If the volume changed hands in both histories it gets no owner and all the bars. A copy that a restore left out is checked against the generations known before that restore.

**Test.** `TestASecondRestoreTakesTheSizeAndListsFromTheReturnedDisks`, `TestASecondRestoreKeepsABarThatOnlyTheReturnedDisksKnow`, `TestAReturnedCopyShowsAWriterThatNoCatalogKnows`.

**Cost.** A description grows by three epochs, and by one span for each restore. Speed was not measured.

**What failed, and what is left.** One date for the whole description was dropped at the design stage: clients reconnect between the restores, which would make the old description the later one again. Between the two restores the old description still holds, since nothing that runs knows better. If a volume's access lists are changed then, that change replaces the missed one whole. A first restore by an earlier release left no span, so nothing is merged after one.
