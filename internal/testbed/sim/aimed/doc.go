// Package aimed has random runs that aim each fault at an operation: a merge, a snapshot, a resync or a command.
//
// A run is a series of rounds on one family of volumes. A round puts a unit in some condition, begins an operation,
// and fires a fault at one of that operation's disk writes. Clients then use the family, the fault ends,
// and an operator does what `status` asks. Every answer is checked against a model of each block.
// journal/design/aimed-faults.md has the reasons.
package aimed
