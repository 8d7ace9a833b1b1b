package coder

import (
	"bytes"
	"context"
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// check serves a Compare and a Verify. It looks at each row that any shard stores, or that the snapshot does.
func (s *step) check(ctx context.Context) error {
	s.sources = s.survey(ctx, s.Set, upkeepPatience)
	for i, source := range s.sources {
		if !source.Complete {
			s.unheard[i] = wire.NotFound
		}
	}
	s.result.Failed = s.unheard
	if s.sources.complete() < s.Archive.Code.Data() {
		s.result.Next = s.From
		return nil
	}
	wanted := func(row int, stored []bool) bool {
		return slices.Contains(stored, true) || slices.ContainsFunc(s.sources, func(r wire.ShardRows) bool { return r.Stored.Has(row) })
	}
	return s.eachRow(ctx, s.Work == wire.Compare, wanted, s.checkRow)
}

func (s *step) checkRow(ctx context.Context, row int, stored []bool) error {
	g := s.newGathering(row)
	defer g.release()
	if err := g.read(ctx, g.readable(g.all()), true); err != nil {
		return err
	}
	want, err := g.expected(ctx, stored)
	if want == nil {
		s.note(func(r *wire.ArchiveStepped) { r.Lost++ })
		return err
	}
	defer want.release()
	agrees, data := true, int64(0)
	for i, part := range g.parts {
		if i < s.Archive.Code.Data() && s.sources.mayHave(i, row) {
			data += cluster.ChunkSize
		}
		for block := 0; block < len(part.Data)/cluster.BlockSize && agrees; block++ {
			from, to := block*cluster.BlockSize, (block+1)*cluster.BlockSize
			agrees = part.Bad.Has(block) || bytes.Equal(part.Data[from:to], want.of(i)[from:to])
		}
	}
	s.note(func(r *wire.ArchiveStepped) {
		if r.Data += data; !agrees {
			r.Wrong++
		}
	})
	return nil
}

// expected encodes the row afresh: from the snapshot, or for a Verify from the shards' own data. It is nil if that cannot be read.
func (g *gathering) expected(ctx context.Context, stored []bool) (chunks, error) {
	if g.Work == wire.Compare {
		return g.snapshot.readRow(ctx, g.row, stored)
	}
	cs := make(chunks, len(g.parts))
	for i := range g.Archive.Code.Data() {
		if g.parts[i].Sound() {
			cs[i] = g.data[i].Retain()
			continue
		}
		cs[i] = buf.Get(cluster.ChunkSize)
		if g.parts.Decode(i, cs[i].B) != nil {
			cs.release()
			return nil, nil
		}
	}
	if err := cs.addParity(); err != nil {
		cs.release()
		return nil, err
	}
	return cs, nil
}
