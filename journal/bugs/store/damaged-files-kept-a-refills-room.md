# A damaged store's files kept the room that its refill needed

`TestDamagedFilesMakeRoomForTheRefill` failed 8 times in 30 once copies had no cap. The refill took minutes, or had not ended after ten.

**Cause.** The files may go only while a trusted primary is filling the copy, and the server looked once a second. A refill that finds no room ends its session.
Paced sessions had lasted long enough to be seen, and unpaced ones last milliseconds. We first guessed that the store did not count as full: it did, for 92 to 373 looks running.

In 3 of the 8 the files went, but the folder was not synced. The simulated crash brought them back after their room had been used, and the store could not open.

**Fix.** The server also looks when a session opens, and syncs the folder after deleting. The rule for deleting is unchanged. The test passed 60 runs of 60.

**Not chosen.** Remembering that a session had found no room. Its source may have been lost since.
