# A prune destroyed the backups that it kept

**Found by** an independent tester (a model), on real processes.

**How it showed.** `prune` removed the data of every kept backup in a segment, and exited 0. Three faults each did it: a proxy's bare 404 for two reads, an `<Error>` or a web page with status 200 for two listings, and a disk that was unmounted for 0.1 s.
One 404 also made `prune` delete a whole backup as unfinished, and two made `restore` take an older one.

**Cause.** A sweep deleted whatever no record led to, and three layers turned doubt into "no record". minio-go makes `NoSuchKey` of any 404, and an empty listing of any XML. A folder's path was looked up anew for each call. And the catalog dropped a listed backup whose records it could not find, trusting the next listing to differ.

**Fix.** Each layer is strict by itself.

- An HTTP transport fails every answer that is not in S3's words, so the library repeats the request. That also covers a PUT or a DELETE that gets a page with status 200.
- A command opens its folder once, and works through that descriptor.
- A record that is listed and not found makes its backup damaged, which stops sweeps and a restore of "the latest".
- A sweep guards every backup that it has ever seen and did not delete itself. It looks before and after removing records, and asks by name for those of any other maker. It fails if a record that it removed is still listed.
- A backup that was doomed as unfinished is not deleted if it has been finished since.

**What was rejected.** `Core.ListObjectsV2` shows a page's bucket name, but takes no context. `os.Root` refuses a volume's folder that is a link to another disk. Failing when a kept backup vanishes would fail two deletions at once.
A tombstone would be positive proof, but a full disk could then free nothing, and the last release writes none.

**Tests.** `TestNoOutageMakesAPruneHarmWhatItKeeps` begins an outage of 1 to 16 calls at each call of a prune. Also `TestASweepAsksByNameForRecordsThatNoListingHas`, `TestAListedRecordThatIsNotFoundIsNeitherPassedOverNorPruned`, `TestAnAnswerThatIsNotS3sIsAskedForAgain` and `TestAFolderStaysTheSameWhenItsPathLeadsElsewhere`. All failed before.

**Cost.** A deletion reads the records once more, and makes two requests for each deleted maker. Data that only two backups shared stays until the next prune if both are deleted at once.
A place that denies a backup's records in S3's own words, in every listing and by name, from a command's start, cannot be told from one that has lost them.

**Later.** Deletions [store marks](prune-took-absent-records-for-deleted.md) after all.
