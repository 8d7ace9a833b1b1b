# Rot in a deputy's log looked like a torn end

**The fault.** The power fails before the managers have logged a unit's last writes. Its primary's disk is lost, and part of its deputy's log rots. After `node disk-lost`, the dropped copy took the log up to the damage for the whole log, and served old data.
A first fix had called a log damaged if a later entry showed that the damaged one had been agreed. That missed rot in the last entries, and rot in a header, behind which nothing could be read.

**The rule now: nobody tells torn from rotten.** Every log to which damaged bytes may belong is in doubt, until its next entry turns up. A log in doubt gives no relief.
The dropped copy still applies what the log has, so `accept-loss` loses only what follows the damage. Before, a damaged log was thrown away whole.

A change repeats its length and its unit, which keeps the doubt narrow in two ways:

- If both say the same, a damaged entry puts only its own unit's logs in doubt.
- A file that ends within an entry whose two lengths agree is certainly torn, since rot does not shorten a file. A power cut leaves that on a file system that extends a file only over data that it has written.

Behind a damaged header or a bad sector, the rest of the file is searched, so that other units' logs stay whole. Clients' data lies there too, and could pass for an entry. So the search takes only one that follows a log's last mark, with its random salt.

| option | why not |
| --- | --- |
| Only search behind a damaged header, and doubt no log without a gap | It misses the last entries. |
| A checksum for the header alone | It was built, and changed the format without a new version, so neither release could read the other's logs. A second format behind a level would have left the bug in the first. The repeated fields do the same work (`TestTheFilesAreThoseOfTheLastRelease`). |
| A commit record, synced after the entries | It is exact, but every write beside a deputy would wait for two syncs. |
| The same, synced later | It leaves a window. |
| Each entry twice, in one sync | It doubles the bytes just when a server is missing, and two rotten sectors still look torn. |

**The price.** If a power cut leaves a hole inside the file, and the primary's disk is lost too, the unit needs `accept-loss`, though nothing is lost.
A restarted primary does not wait for a log in doubt to be cleared up, or each such power cut would need an operator. So a primary on an old disk, whose deputy has lost the same last writes to rot, is like one whose partner has.

**The doubt at first lasted for only one start.** An independent tester (a model) found that by reading. If a file's first entry was damaged, or the file was unreadable, no log used it, and it was deleted.
The next process found a log that ended well. A log now keeps the files that have put it in doubt (`TestDoubtOutlastsASecondRestart`).

`TestNoRottenByteLetsAShorterLogPassForAWholeOne` damages each byte of a file in turn. `TestALogWithARottenChangeGivesNoRelief` tells the story; its last two cases served old data before.
