// Package backup copies snapshots of volumes to a place outside the cluster, and back.
// docs/backup.md has the format, and journal/design/backup.md the reasons. The managers' own backups are package manager's.
//
// A volume is cut into segments. A segment's data lies in packs, its index says which bytes each pack has, and a
// backup's manifest names every index. An incremental shares packs and indexes with its base, but needs no other manifest.
//
// Nothing here takes a lock or trusts a clock. Five rules let commands run at once, and stop anywhere:
//
//  1. A backup's first object is its begun record, which is written once. Its last is its manifest (see commit.go). It is whole only with both.
//     A deletion removes the begun record first, so a run that goes on after that can never make it look whole.
//  2. The begun record names all that the backup may share. A run shares it only after seeing that the base is still whole.
//     So a sweep that finds the base deleted finds the begun record.
//  3. A sweep lists objects before records. It deletes one only if its maker has no record and no record leads to it.
//     By rule 1 that maker is deleted, and by rule 2 nobody will come to share the object.
//  4. No single answer shows that a backup is deleted. A sweep guards every backup that it has ever seen, but for those that it
//     deleted itself. It asks for any other maker's records by name. A record that is listed and cannot be read stops it.
//  5. Nor does silence. A deletion first stores a mark (see marks.go), and a sweep frees only the objects of marked makers.
//     It frees nothing while there is data that neither a record nor a mark accounts for (see scan.go).
//
// Rot is silent, so a check records what it finds (see findings.go), and a prune first reads a backup that is to stay (see heir.go).
package backup
