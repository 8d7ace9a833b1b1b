# A folder that was swapped under a running server served old data

**Found by** an independent tester (a model), by reading every path that deletes data.

**How it showed.** An idle server's folder was copied to a new disk, and a link put in its place. After later writes and a restart, 16 acknowledged writes read as older data, with a clean `status`.

**Cause.** The data went to the old files, which were open, and the index to the new folder, by path. So old blocks lay under the newest versions, and a resync found nothing to send.

**Fix, test and cost** are in [folder-by-descriptor.md](folder-by-descriptor.md). The copy now keeps its own old index, and is brought up to date like any old disk.
