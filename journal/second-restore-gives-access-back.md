# A second restore can give a removed writer its access back

Found by an independent tester (a model), by trying to break the merging of a returned disk's catalog. It is open, and no fix has been tried.

Only a server that was named as `--gone` knew that a writer had been removed. After the first restore a reader was added. The second restore, with that server, took the later
access lists whole, so the removed client could read and write again, and nothing warned of it.

Each list has one date, so two edits in different histories cannot be merged. Keeping only what both allow would be safe, and might shut out a client that was added.

The script `second-restore-gives-a-removed-writer-its-access-back` is expected to fail.
