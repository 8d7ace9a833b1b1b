package coder

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

const (
	// stepFor is how long a step starts new rows, and rowsAtOnce how many it has under way. That also bounds what it queues at a server.
	stepFor    = 2 * time.Second
	rowsAtOnce = 3
	// longestStep ends one that is stuck. It is enough for those rows at the lowest budget.
	longestStep = 10 * time.Minute
	// upkeepPatience is how long a step waits for a server that is silent, or busy.
	upkeepPatience = timing.Retry
)

// Snapshot reads the one that an archive is of. Offsets are the volume's.
type Snapshot interface {
	// Read returns a range within one chunk. The caller releases it. The Timed is zero unless one call has read it all.
	Read(offset, length int64) (buf.Buf, wire.Timed, wire.Code)
	// Stored reports, for each chunk of a range of whole ones, whether it may have data. The last may end early.
	Stored(offset, length int64) ([]bool, wire.Code)
}

// step is the work on one wire.ArchiveStep.
type step struct {
	*Coder
	wire.ArchiveStep
	view     *member.View
	snapshot snapshotRows
	// sources is nil for an Encode.
	sources survey

	mu     sync.Mutex
	result wire.ArchiveStepped
	// unheard has the shards whose servers have failed a read, and are asked no more.
	unheard map[int]wire.Code
}

// task is the work on one row. An error ends the step, and is a wire.Code.
type task func(ctx context.Context, row int, stored []bool) error

// Step does what the leader asks.
func (c *Coder) Step(ctx context.Context, q wire.ArchiveStep, snapshot Snapshot) (wire.ArchiveStepped, wire.Code) {
	if !wellFormed(&q) {
		return wire.ArchiveStepped{}, wire.Invalid
	}
	ctx, cancel := context.WithTimeout(ctx, longestStep)
	defer cancel()
	s := &step{Coder: c, ArchiveStep: q, view: c.currentView(), unheard: map[int]wire.Code{}}
	s.snapshot = snapshotRows{Snapshot: snapshot, window: &c.in, purpose: q.Purpose, archive: q.Archive, first: int64(q.Set.ID.Index()) * q.Archive.Code.SetSize()}
	s.result.Failed = map[int]wire.Code{}
	var err error
	switch q.Work {
	case wire.Encode:
		err = s.encode(ctx)
	case wire.Rebuild:
		err = s.rebuild(ctx)
	case wire.Salvage:
		err = s.salvage(ctx)
	default:
		err = s.check(ctx)
	}
	if err != nil || ctx.Err() != nil {
		code, _ := errors.AsType[wire.Code](errors.Join(err, wire.Busy))
		return wire.ArchiveStepped{}, code
	}
	return s.result, wire.OK
}

func wellFormed(q *wire.ArchiveStep) bool {
	code, set := q.Archive.Code, q.Set
	if set == nil || !slices.Contains(cluster.Codes, code) || len(set.Servers) != code.Shards() {
		return false
	}
	noShard := func(at cluster.ShardAt) bool { return at.Shard < 0 || at.Shard >= code.Shards() }
	hasDigests := len(set.Digests) == code.Shards() || q.Work == wire.Encode && !set.Encoded()
	needsSnapshot := q.Work == wire.Encode || q.Work == wire.Compare
	return hasDigests && (q.HasSnapshot || !needsSnapshot) && q.From >= 0 && !slices.ContainsFunc(q.Targets, noShard)
}

// eachRow runs a task on the rows that are wanted, until its time is up. With mapped, wanted
// and the task are told which of the row's chunks the snapshot stores.
func (s *step) eachRow(ctx context.Context, mapped bool, wanted func(row int, stored []bool) bool, do task) error {
	rows, ctx := errgroup.WithContext(ctx)
	rows.SetLimit(rowsAtOnce)
	began, row, end := time.Now(), s.From, s.snapshot.rows()
	for ; row < end && ctx.Err() == nil && (row == s.From || time.Since(began) < stepFor); row++ {
		var stored []bool
		if mapped {
			var code wire.Code
			if stored, code = s.snapshot.stored(row); code != wire.OK {
				return errors.Join(code, rows.Wait())
			}
		}
		if row := row; wanted(row, stored) {
			rows.Go(func() error { return do(ctx, row, stored) })
		}
	}
	if s.result.Next = row; row >= end {
		s.result.Next = cluster.SetRows
	}
	return rows.Wait()
}

// note changes the result.
func (s *step) note(change func(*wire.ArchiveStepped)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.result)
}

func (s *step) bulk(id cluster.NodeID) server { return s.server(s.view, id, link.Bulk) }

// callShard is call, for as long as the shard's disk works. A budget may hold an answer back, so lateness alone proves nothing.
func (s *step) callShard(ctx context.Context, at cluster.ShardAt, kind wire.Kind, header []byte, body buf.Buf) outcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(upkeepPatience, func() {
		for {
			if _, code := s.askRows(ctx, s.Set, at, upkeepPatience); code == wire.Busy || !wait.Sleep(ctx, upkeepPatience) {
				cancel()
				return
			}
		}
	}).Stop()
	return call(ctx, s.bulk(at.Server), upkeepPatience, kind, header, body)
}

// endsStep reports whether a server's refusal is of this gateway, or of the step's record.
func endsStep(code wire.Code) bool { return code == wire.Stale || code == wire.Fenced }
