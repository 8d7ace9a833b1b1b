# A restore loses a change made just before a crash

Still open. The manual admitted it, and the simulation now shows it: a writer is taken off a volume's list, every node loses power 10 ms later, and the managers are restored from an older backup. The writer is back on the list.

A command answers once the log has it, and a server rests for 0.2 s after each save of its catalog. Making commands wait for two racks' catalogs was not tried.

`TestARestoreKeepsAChangeMadeJustBeforeACrash` is expected to fail. Its first form lost nothing, since an idle server saves at once. It needs another change just before.
