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
	"errors"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// Source is the primary's side of one session with a learner. Its methods
// return an error once that session has ended.
type Source interface {
	// Begin takes the learner's answer to Open. From then on a write that the learner
	// misses marks its chunk as needed. Begin returns when the store shows all earlier writes.
	Begin(wire.Opened) error
	// Differ marks chunks as needed. It is given the learner's version of each.
	Differ(held map[uint32]store.Version) error
	// Next returns the first needed chunk at or after from, wrapping round.
	// Its first call says that the comparison is over.
	Next(from uint32) (chunk uint32, found bool, err error)
	// Seal ends the copy, unless some chunk is needed.
	Seal() (sealed bool, err error)
	// Alone reports whether the primary has the unit's only current copy.
	Alone() bool

	// Hold runs f while no write to the chunk is in flight. The methods below need that.
	Hold(chunk uint32, f func() error) error
	// Changed returns the only blocks in which the learner's chunk differs, if they are known.
	Changed(chunk uint32) (blocks store.Mask, known bool)
	// Read returns a chunk, which the caller releases, and the blocks that no copy could supply.
	Read(chunk uint32) (buf.Buf, store.CorruptError, error)
	// Retry says whether to read again after an I/O error, and how much later.
	Retry() (pause time.Duration, again bool)
	// Send gives a chunk its place in the session. The channel is closed when the learner has it on disk.
	Send(Chunk) (<-chan struct{}, error)
}

// Chunk is a chunk that is ready to take its place in the session.
type Chunk struct {
	Index   uint32
	Version store.Version
	Detail  wire.Chunk
	// Body has the blocks that did not go ahead. Bytes counts those that did too.
	Body  buf.Buf
	Bytes int
	// Recoverable means that some copy may still have some of the Bad blocks.
	Recoverable bool
}

// Job makes one learner equal to the primary.
type Job struct {
	Source Source
	Store  *store.Store
	// Open is the message that starts the session.
	Open wire.Open
	// Peer is the bulk connection to the learner's server. All jobs to that server share its Window.
	Peer   *link.Peer
	Window *Window
	Pacer  *Pacer

	rounds   uint64 // chunks that have gone ahead
	inFlight sync.WaitGroup
}

// Run returns when the learner has been sealed, or the copy has failed. ctx must end with the session.
func (j *Job) Run(ctx context.Context) error {
	opened, err := link.Ask[wire.Open, wire.Opened](ctx, j.Peer, wire.KindOpen, j.Open)
	if err != nil {
		return err
	}
	if err := j.Source.Begin(opened); err != nil {
		return err
	}
	if err := j.compare(ctx); err != nil {
		return err
	}
	defer j.inFlight.Wait()
	for from := uint32(0); ; {
		chunk, found, err := j.Source.Next(from)
		if err != nil {
			return err
		}
		if !found {
			j.inFlight.Wait() // after the seal, clients would wait behind these chunks
			if sealed, err := j.Source.Seal(); sealed || err != nil {
				return err
			}
			continue
		}
		from = chunk
		err = j.Pacer.inTurn(ctx, j.Source.Alone(), func() error { return j.copyChunk(ctx, chunk) })
		if pause, ok := errors.AsType[retryLater](err); ok {
			from++ // the chunk is still needed, but the others go first
			wait.Sleep(ctx, time.Duration(pause))
		} else if err != nil {
			return err
		}
	}
}

func (j *Job) unit() cluster.UnitID { return j.Open.Session.Unit }

// compare finds the chunks whose versions differ. It looks only into regions whose digests do.
func (j *Job) compare(ctx context.Context) error {
	theirs, err := j.inspect(ctx, wire.InspectRegions, 0)
	if err != nil {
		return err
	}
	differing := map[int64]bool{}
	ours := j.Store.Regions(j.unit())
	for _, regions := range []map[int64]uint64{ours, theirs.Regions} {
		for region := range regions {
			if ours[region] != theirs.Regions[region] {
				differing[region] = true
			}
		}
	}
	for region := range differing {
		var other wire.Inspected
		if _, ok := theirs.Regions[region]; ok {
			if other, err = j.inspect(ctx, wire.InspectVersions, region); err != nil {
				return err
			}
		}
		versions, held := j.Store.Versions(j.unit(), region), map[uint32]store.Version{}
		for chunk := region * store.RegionChunks; chunk < (region+1)*store.RegionChunks; chunk++ {
			if version := store.VersionIn(other.Versions, chunk); version != store.VersionIn(versions, chunk) {
				held[uint32(chunk)] = version
			}
		}
		if err := j.Source.Differ(held); err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) inspect(ctx context.Context, op wire.InspectOp, index int64) (wire.Inspected, error) {
	return link.Ask[wire.Inspect, wire.Inspected](ctx, j.Peer, wire.KindInspect, wire.Inspect{Session: j.Open.Session, Op: op, Index: index})
}

// copyChunk sends one chunk, within the budget. The chunk takes its place in the session
// while writes to it are held back, so each write is either in the chunk or after it.
func (j *Job) copyChunk(ctx context.Context, chunk uint32) error {
	free, err := j.Pacer.admit(ctx)
	if err != nil {
		return err
	}
	var early snapshot
	defer func() { early.data.Release() }()
	err = j.Source.Hold(chunk, func() error { return j.snap(chunk, &early) })
	if j.rounds++; err == nil {
		err = j.sendAhead(ctx, &early)
	}
	var landed <-chan struct{}
	var late int
	if err == nil {
		err = j.Source.Hold(chunk, func() (err error) {
			landed, late, err = j.sendRest(chunk, &early)
			return err
		})
	}
	if err != nil {
		free()
		return err
	}
	j.inFlight.Go(func() {
		defer free()
		select {
		case <-landed:
		case <-ctx.Done():
		}
	})
	return j.Pacer.Spend(ctx, late)
}

// sendRest completes a chunk that went ahead with the blocks that have changed since, and returns their size.
func (j *Job) sendRest(chunk uint32, early *snapshot) (landed <-chan struct{}, size int, err error) {
	now, ahead := early, store.Mask(early.Blocks)
	version, _, err := j.Store.Chunk(j.unit(), int64(chunk))
	if err != nil {
		return nil, 0, err
	}
	if version != early.version {
		now = &snapshot{}
		defer func() { now.data.Release() }()
		if err := j.snap(chunk, now); err != nil {
			return nil, 0, err
		}
		ahead = now.same(early)
	}
	c := Chunk{Index: chunk, Version: now.version, Detail: now.Chunk, Recoverable: now.recoverable}
	c.Detail.Round, c.Detail.Ahead = j.rounds, ahead
	c.Body = pack(now.data.B, store.Mask(now.Blocks).Without(ahead))
	defer c.Body.Release()
	c.Bytes = store.Mask(early.Blocks).Count()*cluster.BlockSize + len(c.Body.B)
	landed, err = j.Source.Send(c)
	return landed, len(c.Body.B), err
}
