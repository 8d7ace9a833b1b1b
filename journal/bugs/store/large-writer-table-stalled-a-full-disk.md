# A large writer table stalled a full disk

**How it showed.** In a test of the store. A resync's seal stores a whole writer table in one record. With 4,096 writers and 128 numbers each, that is over 3 MiB.
A journal file owns only 1.25 MiB. On a full disk the record waited for room, and every other unit's overwrites waited behind it.

**Cause.** `Submit` counted 64 bytes for each writer, whatever its numbers, and asked for no room for a record that adds no data.

**Fix.** It measures the table. One that is larger than a batch must reserve room for the journal to grow, or is refused as a write of new data is.
To split the table over several records would have needed a new record kind, and a rule for a crash between them.

**Cost.** On a full disk, such a unit's resync or fence waits for room. Only that unit waits.

**Test.** `TestALargeWriterTableHoldsUpNoOverwriteOnAFullDisk`.
