// Package store keeps a server's units on one file system: thin, checksummed
// and safe through power loss. docs/disk-format.md describes its files.
//
// Each present chunk has a slot in the data files, and an index in RAM says
// which. Ops are committed in batches, by one synchronous write to a journal.
// A whole chunk is first written to a free slot, and the journal takes only
// its place. A large write onto holes goes straight into its slot in the same
// way, and a large overwrite into a second slot.
// Other writes go into the journal and then, unsynced, into their
// slot, small ones after a while in RAM. A checkpoint syncs the slots and saves
// what changed in the index, in the background, after which the journal's space
// is reused.
//
// # The bytes
//
// The manifest has the format version, the current index, where replay starts,
// and whether the store stopped in order. The index has each unit's head, terms,
// writers, pending replicas and layer table, and each chunk's version, slot, holes, zeroed
// blocks and missing blocks.
//
// Slot s is in the file data-(s mod 8), at MiB s div 8. The file sums has 1 KiB for
// each slot: a CRC-32C for each block, seeded with its position. Zero means unknown.
// Second slots borrow up to 256 MiB while the disk has space, and each is joined
// with its first within seconds.
//
// A journal batch is whole blocks. Each 512-byte sector holds, little-endian: its
// CRC-32C (4 bytes), the batch's number (8), length (4) and CRC-32C (4), and 492
// bytes of records. Space is filled with sectors of batch 0 before it is used.
//
// Each snapshot begins a layer. Layer n of a unit, from 0 to 255, is stored at the
// unit's offsets plus n × 2 TiB. The layer table lists up to 128 above layer 0,
// oldest first, each with the snapshot that began it. In a layer a block is stored,
// zeroed or a hole. A read takes it from the highest layer in which it is not a hole,
// even if it is bad there. A chunk that is all zeroed, and has no slot, is blank. Adjacent
// blank chunks of one version are a run, which is one entry of the index. cost.go
// says what each entry is charged.
package store
