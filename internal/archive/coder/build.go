package coder

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/archive/code"
	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// encode sums up every shard's digest, whichever targets take their rows. Those that do not are rebuilt afterwards, like any lost shard.
func (s *step) encode(ctx context.Context) error {
	s.result.Digests = make([]cluster.Digest, len(s.Set.Servers))
	hasData := func(_ int, stored []bool) bool { return slices.Contains(stored, true) }
	return s.eachRow(ctx, true, hasData, func(ctx context.Context, row int, stored []bool) error {
		cs, err := s.snapshot.readRow(ctx, row, stored)
		if err != nil {
			return err
		}
		defer cs.release()
		hashes := make([]uint64, len(cs))
		for i := range cs {
			hashes[i] = code.Hash(cs[i].B)
			blocks := code.Stored(cs[i].B)
			s.note(func(r *wire.ArchiveStepped) {
				r.Digests[i] += code.Term(row, hashes[i])
				bytes := int64(blocks.Count()) * cluster.BlockSize
				if r.Stored += bytes; i < s.Archive.Code.Data() {
					r.Data += bytes
				}
			})
		}
		var writes errgroup.Group
		for _, at := range s.Targets {
			if hashes[at.Shard] != 0 {
				writes.Go(func() error { return s.write(ctx, at, row, cs[at.Shard], hashes[at.Shard]) })
			}
		}
		return writes.Wait()
	})
}

// write returns an error only if the step must end.
func (s *step) write(ctx context.Context, at cluster.ShardAt, row int, chunk buf.Buf, hash uint64) error {
	if hash == 0 {
		chunk = noBody
	}
	header := wire.Marshal(wire.ShardWrite{Unit: s.Set.ID.Shard(at.Shard), Epoch: s.Set.Epoch, Row: row, Hash: hash, Purpose: s.Purpose})
	for began := time.Now(); !s.hasFailed(at.Shard); wait.Sleep(ctx, timing.Stall) {
		crossing := s.out.enter(ctx)
		answer := call(ctx, s.bulk(at.Server), upkeepPatience, wire.KindShardWrite, header, chunk)
		var timed wire.Timed
		if answer.code == wire.OK && hash != 0 {
			timed.Cut(answer.header)
		}
		crossing.end(timed, s.Purpose)
		switch outcome := answer.code; {
		case outcome == wire.OK:
			s.counts.built.Add(uint64(len(chunk.B)))
			return nil
		case endsStep(outcome):
			return outcome
		case outcome != wire.Busy || time.Since(began) > timing.Grace: // the server may have yet to hear of the record
			s.note(func(r *wire.ArchiveStepped) { r.Failed[at.Shard] = outcome })
		}
	}
	return nil
}

func (s *step) hasFailed(target int) (failed bool) {
	s.note(func(r *wire.ArchiveStepped) { _, failed = r.Failed[target] })
	return failed
}

// target is a shard that is being rebuilt, with what it has so far.
type target struct {
	cluster.ShardAt
	wire.ShardRows
}

// lacks reports whether a target must be given a row, if that may have data.
func (t *target) lacks(row int, mayHaveData, thorough bool) bool {
	switch {
	case t.Complete:
		return t.Bad.Has(row)
	case t.Stored.Has(row):
		return thorough
	}
	return mayHaveData
}

// rebuild serves repairs, mends and moves alike. It passes over the rows that a target has, so an interrupted one loses nothing.
func (s *step) rebuild(ctx context.Context) error {
	targets := s.surveyWithTargets(ctx)
	// Unless the shards can say which rows are empty, the snapshot must.
	mapped := s.sources.complete() < s.Archive.Code.Data() && slices.ContainsFunc(targets, func(t *target) bool {
		return !t.Complete && !s.sources[t.Shard].Complete
	})
	if mapped && !s.HasSnapshot {
		return wire.NoRoute
	}
	lacking := func(row int, stored []bool) []*target {
		return slices.DeleteFunc(slices.Clone(targets), func(t *target) bool {
			mayHaveData := s.sources.mayHave(t.Shard, row) && (!mapped || slices.Contains(stored, true))
			return !t.lacks(row, mayHaveData, s.Thorough) || s.hasFailed(t.Shard)
		})
	}
	wanted := func(row int, stored []bool) bool { return len(lacking(row, stored)) > 0 }
	return s.eachRow(ctx, mapped, wanted, func(ctx context.Context, row int, stored []bool) error {
		return s.rebuildRow(ctx, row, stored, lacking(row, stored))
	})
}

// surveyWithTargets leaves out the targets that do not answer.
func (s *step) surveyWithTargets(ctx context.Context) []*target {
	targets := make([]*target, len(s.Targets))
	var asking sync.WaitGroup
	for i, at := range s.Targets {
		asking.Go(func() {
			rows, outcome := s.askRows(ctx, s.Set, at, upkeepPatience)
			if targets[i] = new(target{at, rows}); outcome != wire.OK {
				s.note(func(r *wire.ArchiveStepped) { r.Failed[at.Shard] = outcome })
			}
		})
	}
	s.sources = s.survey(ctx, s.Set, upkeepPatience)
	asking.Wait()
	return slices.DeleteFunc(targets, func(t *target) bool { return s.hasFailed(t.Shard) })
}

func (s *step) rebuildRow(ctx context.Context, row int, stored []bool, targets []*target) error {
	shards := make([]int, len(targets))
	for i, t := range targets {
		shards[i] = t.Shard
	}
	cs, err := s.decodeRow(ctx, row, shards)
	if cs == nil && err == nil && s.HasSnapshot { // a digest shows whether that has given the right bytes
		cs, _ = s.snapshot.readRow(ctx, row, stored)
	}
	if cs == nil {
		s.note(func(r *wire.ArchiveStepped) { r.Lost++ })
		return err
	}
	defer cs.release()
	var writes errgroup.Group
	for _, t := range targets {
		if hash := code.Hash(cs[t.Shard].B); hash != 0 || t.Stored.Has(row) {
			s.note(func(r *wire.ArchiveStepped) { r.Stored += cluster.ChunkSize })
			writes.Go(func() error { return s.write(ctx, t.ShardAt, row, cs[t.Shard], hash) })
		}
	}
	return writes.Wait()
}

// decodeRow returns a row with some shards filled in, or nil if too few can be read. It reads no more of them than it needs.
func (s *step) decodeRow(ctx context.Context, row int, shards []int) (chunks, error) {
	g := s.newGathering(row)
	defer g.release()
	lacks := func(shard int) bool { return !g.parts.Gives(shard) }
	for next := g.readable(shards); slices.ContainsFunc(shards, lacks); next = nil {
		if len(next) < len(shards) {
			next = g.enoughToDecode()
		}
		if len(next) == 0 {
			return nil, nil
		}
		if err := g.read(ctx, next, false); err != nil {
			return nil, err
		}
	}
	cs := make(chunks, len(g.parts))
	for _, shard := range shards {
		if g.parts[shard].Sound() {
			cs[shard] = g.data[shard].Retain()
			continue
		}
		cs[shard] = buf.Get(cluster.ChunkSize)
		if err := g.parts.Decode(shard, cs[shard].B); err != nil {
			cs.release()
			return nil, err
		}
	}
	return cs, nil
}
