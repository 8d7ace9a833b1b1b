// Package server is a storage server. It keeps copies of units, and connects each
// to the disk, the links, the managers and the clock.
//
// The rules of replication are in package replica, and the job that fills a copy is in
// package resync. This package turns calls and completions into a replica's events, and
// carries out its outputs: see unit.go. It also does the work that must wait for disks
// or other servers: reads, repairs and the scrub. slow.go finds out whether the server is far slower than its partners.
//
// # Locks
//
// Each unit has one mutex, which guards its replica. Nothing waits while holding it.
// Server.mu and the mutexes of partner, asker, receiptHolders and watchdog may be taken under a unit's,
// never the other way round.
package server
