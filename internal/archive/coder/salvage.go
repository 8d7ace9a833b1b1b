package coder

import (
	"context"
	"slices"

	"causeway/internal/archive/code"
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// salvage follows a rebuild that could not decode some rows. archive/keeper/salvage.go says what its sums are for.
// It gives a block up only on the word of every shard that the leader counts, since silence proves nothing.
func (s *step) salvage(ctx context.Context) error {
	s.result.Digests = make([]cluster.Digest, len(s.Set.Servers))
	targets := s.surveyWithTargets(ctx)
	if len(targets) < len(s.Targets) || s.sources.complete() < max(s.Sources, s.Archive.Code.Data()) {
		return wire.NoRoute
	}
	var shards []int
	for _, t := range targets {
		shards = append(shards, t.Shard)
	}
	mayHaveData := func(row int, _ []bool) bool {
		return slices.ContainsFunc(shards, func(shard int) bool { return s.sources.mayHave(shard, row) })
	}
	return s.eachRow(ctx, false, mayHaveData, func(ctx context.Context, row int, _ []bool) error {
		g := s.newGathering(row)
		defer g.release()
		_, err := g.readFor(ctx, shards)
		for i := 0; i < len(targets) && err == nil; i++ {
			err = g.salvageFor(ctx, targets[i].ShardAt)
		}
		return err
	})
}

func (g *gathering) salvageFor(ctx context.Context, at cluster.ShardAt) error {
	chunk := buf.Get(cluster.ChunkSize)
	defer chunk.Release()
	lost, err := g.parts.Salvage(at.Shard, chunk.B)
	if err != nil {
		return err
	}
	hash := code.Hash(chunk.B)
	version, allAnswered := hash, true
	if lost.Count() > 0 {
		version = code.Salvaged
	}
	g.note(func(r *wire.ArchiveStepped) {
		r.Digests[at.Shard] += code.Term(g.row, version)
		allAnswered = len(g.unheard) == 0
	})
	switch {
	case lost.Count() == 0:
		return nil
	case !allAnswered:
		return wire.NoRoute
	}
	return g.write(ctx, at, wire.ShardWrite{Row: g.row, Hash: hash, Lost: lost}, chunk)
}
