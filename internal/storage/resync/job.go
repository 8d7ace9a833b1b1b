// Package resync copies a unit from its primary to a learner: a stale copy, or
// the target of a move. Clients go on reading and writing meanwhile.
//
// Resyncs, moves and resumed moves are all one Job. A chunk's version names the
// last write to it, and copies apply writes in one order. So equal versions mean
// equal content, and only the chunks whose versions differ are sent.
//
// This package moves the bytes and decides how fast. The Source keeps the list
// of chunks that are still needed, and decides when the learner may be counted.
package resync

import (
	"context"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// Source is the primary's side of one session with a learner. Its methods
// return an error once that session has ended, and are called from many goroutines.
type Source interface {
	// Begin takes the learner's answer to Open. From then on a write that the learner
	// misses marks its chunk as needed. Begin returns when the store shows all earlier writes.
	Begin(wire.Opened) error
	// Differ marks chunks as needed. It is given the learner's version of each.
	Differ(held map[uint32]store.Version) error
	// Next returns the first needed chunk at or after from, wrapping round.
	// Its first call says that the comparison is over.
	Next(from uint32) (chunk uint32, found bool, err error)
	// Waits reports whether a chunk must be left for a later pass. Outside Hold, that may change at any time.
	Waits(chunk uint32) bool
	// These five are those of replica.Learner. The two that take a waiter there return once it is woken.
	Realigning() bool
	BeginRealigning() error
	NextIn(columns []uint32) (chunks []uint32, err error)
	Retired(chunk uint32) bool
	Realigned() error
	// EndFill ends the copy, unless some chunk is needed.
	EndFill() (caughtUp bool, err error)
	// Urgent reports whether the copy must not give way to clients: the unit has one current copy, or writers have outrun its move.
	Urgent() bool
	// InTrash reports whether the unit's volume is in the trash.
	InTrash() bool

	// Changed returns the only blocks in which the learner's chunk differs, if they are known.
	// Outside Hold, a write may add to them at any time.
	Changed(chunk uint32) (blocks store.Mask, known bool)

	// Hold runs f while no write to the chunk is in flight. The methods below need that.
	Hold(chunk uint32, f func() error) error
	// Read returns blocks of one chunk, which the caller releases, and those that no copy could supply.
	Read(offset int64, size int) (buf.Buf, store.CorruptError, error)
	// Retry says whether to read a chunk again after an I/O error, and how much later. Calls do not overlap.
	Retry(chunk uint32) (pause time.Duration, again bool)
	// Send gives a chunk its place in the session. The channel is closed when the learner has it on disk.
	Send(replica.Chunk) (<-chan struct{}, error)
}

// Job makes one learner equal to the primary.
type Job struct {
	Source Source
	Store  *store.Store
	// Open is the message that starts the session.
	Open wire.Open
	// Peer is the bulk connection to the learner's server. All jobs to that server share its Window and Allowance.
	Peer      *link.Peer
	Window    *Window
	Allowance *Allowance
	Pacer     *Pacer

	rounds  uint64              // chunks that have been started
	reading *semaphore.Weighted // chunks that have been started, and are not yet on the wire

	mu     sync.Mutex
	urgent bool          // the copy is, and Window has been told
	pause  time.Duration // before the next chunk, because one met I/O errors
	// freeing has the chunks that will free room on the learner. It does not change after the comparison.
	freeing roaring.Bitmap
}

// Run returns when the learner has been given its catch-up point, or the copy has failed. ctx must end with the session.
func (j *Job) Run(ctx context.Context) error {
	opened, err := link.Ask[wire.Open, wire.Opened](ctx, j.Peer, wire.KindOpen, j.Open)
	if err != nil {
		return err
	}
	if err := j.Source.Begin(opened); err != nil {
		return err
	}
	j.reading = semaphore.NewWeighted(cluster.ChunkSize)
	defer j.setUrgent(false)
	if j.Source.Realigning() {
		if err := j.realign(ctx); err != nil {
			return err
		}
	}
	if err := j.compare(ctx, j.noteFreeing); err != nil {
		return err
	}
	// The learner may have room for the unit as it is now, and not for that and what it was. So trims go first.
	if err := j.pass(ctx, j.nextFreeing); err != nil {
		return err
	}
	if err := j.passUpperLayers(ctx); err != nil {
		return err
	}
	for {
		// A pass ends when its chunks have landed. After the catch-up point, clients would wait behind them.
		if err := j.pass(ctx, j.Source.Next); err != nil {
			return err
		}
		if caughtUp, err := j.Source.EndFill(); caughtUp || err != nil {
			return err
		}
	}
}

func (j *Job) noteFreeing(d difference) {
	if d.growth < 0 {
		j.freeing.Add(d.chunk)
	}
}

// nextFreeing is Source.Next for the chunks that free room, and does not wrap round.
func (j *Job) nextFreeing(from uint32) (chunk uint32, found bool, err error) {
	freeing := j.freeing.Iterator()
	freeing.AdvanceIfNeeded(from)
	if !freeing.HasNext() {
		return 0, false, nil
	}
	return j.Source.Next(freeing.Next())
}

// pass goes once through the needed chunks that next gives, in order, with many under way.
func (j *Job) pass(ctx context.Context, next func(from uint32) (uint32, bool, error)) error {
	transfers, ctx := errgroup.WithContext(ctx)
	idle := make(chan *transfer)
	transfers.Go(func() error {
		defer close(idle)
		for from, last := uint32(0), (*transfer)(nil); ; {
			chunk, found, err := next(from)
			if err != nil || !found || chunk < from {
				return err
			}
			from = chunk + 1
			if j.Source.Waits(chunk) {
				continue
			}
			j.waitOutErrors(ctx)
			if err := j.inTurn(ctx, func(givesWay bool) (err error) {
				if last, err = j.admit(ctx, chunk, last); err != nil {
					return err
				}
				select {
				case idle <- last:
				default:
					first := last
					transfers.Go(func() error { return work(ctx, first, idle) })
				}
				if givesWay {
					<-last.placing.over
				}
				return nil
			}); err != nil {
				return err
			}
		}
	})
	return transfers.Wait()
}

// work runs transfers until there are no more. A new goroutine for each would spend a fifth of the job's time growing its stack.
func work(ctx context.Context, t *transfer, more <-chan *transfer) error {
	for ; t != nil; t = <-more {
		if err := t.run(ctx); err != nil {
			return err
		}
	}
	return nil
}

// inTurn is the Pacer's. The trash learns whether it is outranked one chunk at a time, since a chunk that is not
// may wait long for room if the learner's link or disk sets the pace.
func (j *Job) inTurn(ctx context.Context, send func(givesWay bool) error) error {
	return inLine(ctx, j.Source, j.Allowance.trash, func() error { return j.Pacer.inTurn(ctx, j.rank(), 0, send) })
}

func (j *Job) rank() rank {
	switch {
	case !j.noteUrgency():
		return moving
	case j.Source.InTrash():
		return restoringTrash
	}
	return restoring
}

// noteUrgency is called for each piece, since a chunk that gives way can take a minute.
func (j *Job) noteUrgency() bool {
	urgent := j.Source.Urgent()
	j.setUrgent(urgent)
	return urgent
}

func (j *Job) setUrgent(urgent bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if urgent != j.urgent {
		j.urgent = urgent
		j.Window.restore(urgent)
	}
}

// retry reports whether a chunk that met I/O errors should stay needed. The job then pauses, and the other chunks go first.
func (j *Job) retry(chunk uint32) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	pause, again := j.Source.Retry(chunk)
	if again {
		j.pause = pause
	}
	return again
}

func (j *Job) waitOutErrors(ctx context.Context) {
	j.mu.Lock()
	pause := j.pause
	j.pause = 0
	j.mu.Unlock()
	if pause > 0 {
		wait.Sleep(ctx, pause)
	}
}

func (j *Job) unit() cluster.UnitID { return j.Open.Session.Unit }
