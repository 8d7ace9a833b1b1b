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
				writes.Go(func() error { return s.write(ctx, at, wire.ShardWrite{Row: row, Hash: hashes[at.Shard]}, cs[at.Shard]) })
			}
		}
		return writes.Wait()
	})
}

// write returns an error only if the step must end.
func (s *step) write(ctx context.Context, at cluster.ShardAt, q wire.ShardWrite, chunk buf.Buf) error {
	if q.Hash == 0 {
		chunk = noBody
	}
	q.Unit, q.Epoch, q.Purpose = s.Set.ID.Shard(at.Shard), s.Set.Epoch, s.Purpose
	header := wire.Marshal(q)
	for began := time.Now(); !s.hasFailed(at.Shard); wait.Sleep(ctx, timing.Stall) {
		crossing := s.out.enter(ctx)
		answer := s.callShard(ctx, at, wire.KindShardWrite, header, chunk)
		var timed wire.Timed
		if answer.code == wire.OK && q.Hash != 0 {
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

// rebuildRow gives each target what can be had for it, so that a block which one has lost costs the others nothing.
func (s *step) rebuildRow(ctx context.Context, row int, stored []bool, targets []*target) error {
	shards := make([]int, len(targets))
	for i, t := range targets {
		shards[i] = t.Shard
	}
	g := s.newGathering(row)
	defer g.release()
	enough, err := g.readFor(ctx, shards)
	if err != nil {
		return err
	}
	var whole chunks
	if !enough && s.HasSnapshot { // a digest shows whether that has given the right bytes
		whole, _ = s.snapshot.readRow(ctx, row, stored)
		defer whole.release()
	}
	if !enough && whole == nil {
		s.note(func(r *wire.ArchiveStepped) { r.Lost++ })
	}
	var writes errgroup.Group
	for _, t := range targets {
		writes.Go(func() error {
			if whole != nil {
				return g.writeRow(ctx, t, whole[t.Shard])
			}
			return g.decodeFor(ctx, t)
		})
	}
	return writes.Wait()
}

// decodeFor sends a target its row. If some blocks of that are lost, it only mends the others, and only in a complete shard.
func (g *gathering) decodeFor(ctx context.Context, t *target) error {
	own := &g.parts[t.Shard]
	if own.Sound() {
		return g.writeRow(ctx, t, g.data[t.Shard])
	}
	mayMend := t.Complete && own.Data != nil && g.view.Level >= cluster.SalvageLevel
	if !mayMend && !g.parts.Gives(t.Shard) {
		return nil
	}
	chunk := buf.Get(cluster.ChunkSize)
	defer chunk.Release()
	switch lost, err := g.parts.Salvage(t.Shard, chunk.B); {
	case err != nil:
		return err
	case lost.Count() == 0:
		return g.writeRow(ctx, t, chunk)
	case lost.Count() < own.Bad.Count():
		return g.write(ctx, t.ShardAt, wire.ShardWrite{Row: g.row, Hash: code.Hash(chunk.B), Lost: lost, InPart: true}, chunk)
	}
	return nil
}

func (g *gathering) writeRow(ctx context.Context, t *target, chunk buf.Buf) error {
	hash := code.Hash(chunk.B)
	if hash == 0 && !t.Stored.Has(g.row) {
		return nil
	}
	g.note(func(r *wire.ArchiveStepped) { r.Stored += cluster.ChunkSize })
	return g.write(ctx, t.ShardAt, wire.ShardWrite{Row: g.row, Hash: hash}, chunk)
}
