package wire

import (
	"time"

	"causeway/internal/cluster"
)

// Work is what a disk or a link finished in a time for which it was kept busy.
type Work struct {
	// Steps each waited for the last: a disk's syncs, or a link's round trips.
	Steps int64
	// Ops are the reads and writes of a disk, which share its syncs.
	Ops, Bytes int64
	Took       time.Duration
}

// Any disk or link may take these shares of StallAfter for its work, whatever its partners take. The values are at its default.
const (
	stepShare = 40   // 25 ms, which is more than a hard disk's sync
	opShare   = 1000 // 1 ms
	mibShare  = 100  // 10 ms
)

// Allowance returns the time that some work may take without raising a doubt.
func Allowance(w Work, stallAfter time.Duration) time.Duration {
	return time.Duration(float64(stallAfter) * (float64(w.Steps)/stepShare + float64(w.Ops)/opShare + float64(w.Bytes)/(mibShare<<20)))
}

// Trial returns the trial that takes so many times the rate of the work to pass.
func (w Work) Trial(times int64, longest time.Duration) Trial {
	// A write that shares a sync still has to reach its place on the disk later, and a read has to be fetched.
	const opsInStep = 4
	steps := max(times*(w.Steps+w.Ops/opsInStep), times*w.Bytes/MaxTrialSize, TrialSteps)
	return Trial{Size: int(min(times*w.Bytes/steps, MaxTrialSize)), Within: min(w.Took*TrialSteps/time.Duration(steps), longest)}
}

// Slowness is the finding that a server is far slower than its partners, or a gateway than the servers.
type Slowness struct {
	// Link is set if it is the server's network that is slow, and not its disk.
	Link bool `cbor:",omitempty"`
	// Reads is set if it is only its disk's reads. Those are then the Steps.
	Reads bool `cbor:",omitempty"`
	// Pauses, if any, are a gateway's in the time that the Work took.
	Pauses int `cbor:",omitempty"`
	// Behind is set, from level 8, if those were brief, but most of its requests waited for a second.
	Behind bool `cbor:",omitempty"`
	Work
	// Quicker lists the servers that did SlowTimes as much. It is empty if an earlier process made the finding.
	Quicker []cluster.NodeID
}

const (
	// SlowTimes is how many times slower than its partners a slow server is.
	SlowTimes = 10
	// PauseWatch is for how long a process counts its pauses.
	PauseWatch = 2500 * time.Millisecond
	// TrialDepth is how many of a link's steps are under way at once, so that its round trips do not hide its rate.
	TrialDepth = 4
	// A Trial has TrialSteps steps of up to MaxTrialSize bytes, and lasts for MaxTrialTime at most.
	TrialSteps, MaxTrialSize, MaxTrialTime = 64, 256 << 10, 2 * time.Second
)

// Trial asks a server whether it can do a burst of work in time: synced writes, or
// with Link, round trips to a third server. The answer is a bool, or Busy if it cannot tell.
type Trial struct {
	Link bool
	// Reads has a disk read in place of writing.
	Reads bool `cbor:",omitempty"`
	// OneWay has a link's bytes only sent, since they are compared with the busier direction of another.
	OneWay bool `cbor:",omitempty"`
	Size   int
	Within time.Duration
	// Calm fails a server whose process, or the disk to be tried, has lately paused for longer. It is zero if the asker is slow already.
	Calm time.Duration
	// Suspect is the server to compare with, if the leader asks.
	Suspect cluster.NodeID `cbor:",omitempty"`
}

// SlowWord tells a server's partners that it is slow, or no longer. Only the leader may name another than itself.
type SlowWord struct {
	Server cluster.NodeID
	Slow   bool
}

// Meter asks a node to count its traffic with a server's machine for some time.
type Meter struct {
	// Node is zero to count all its traffic, for another server on its own machine.
	Node cluster.NodeID
	For  time.Duration
	// Quick is the time in which a port with no queue accepts a connection.
	Quick time.Duration
}

// Metered answers Meter.
type Metered struct {
	In, Out int64 // bytes
	Took    time.Duration
	// Quick means that the node had traffic, and that a connection was accepted in time.
	Quick bool
}
