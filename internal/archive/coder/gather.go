package coder

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"causeway/internal/archive/code"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// gathering reads one whole row's shards for a step.
type gathering struct {
	*step
	row   int
	parts code.Row
	data  chunks
	asked []bool
}

// newGathering begins with the shards that are known to be zeros there.
func (s *step) newGathering(row int) *gathering {
	n := len(s.sources)
	g := &gathering{s, row, make(code.Row, n), make(chunks, n), make([]bool, n)}
	for i, source := range s.sources {
		if source.Complete && !source.Stored.Has(row) {
			g.parts[i].Data, g.asked[i] = code.Zeros, true
		}
	}
	return g
}

func (g *gathering) release() { g.data.release() }

// readable returns those of some shards that have yet to be asked, and may answer.
func (g *gathering) readable(shards []int) []int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(shards), func(i int) bool {
		_, unheard := g.unheard[i]
		return g.asked[i] || unheard || !g.sources[i].Complete
	})
}

// all lists the shards, beginning with another for each row, so that they share the reading.
func (g *gathering) all() (shards []int) {
	for i := range g.parts {
		shards = append(shards, (i+g.row)%len(g.parts))
	}
	return shards
}

// enoughToDecode returns as many more shards as would make k sound ones.
func (g *gathering) enoughToDecode() []int {
	lacking := g.Archive.Code.Data()
	for i := range g.parts {
		if g.parts[i].Sound() {
			lacking--
		}
	}
	shards := g.readable(g.all())
	return shards[:min(max(lacking, 1), len(shards))]
}

// readFor reads no more shards than it needs in order to have some, and reports whether there were enough.
func (g *gathering) readFor(ctx context.Context, shards []int) (enough bool, _ error) {
	lacks := func(shard int) bool { return !g.parts.Gives(shard) }
	for next := g.readable(shards); slices.ContainsFunc(shards, lacks); next = nil {
		if len(next) < len(shards) {
			next = g.enoughToDecode()
		}
		if len(next) == 0 {
			return false, nil
		}
		if err := g.read(ctx, next, false); err != nil {
			return false, err
		}
	}
	return true, nil
}

// read returns an error only if the step must end.
func (g *gathering) read(ctx context.Context, shards []int, fromDisk bool) error {
	var reads errgroup.Group
	for _, i := range shards {
		g.asked[i] = true
		reads.Go(func() error {
			q := wire.ShardRead{ShardRef: wire.RefOf(g.Set, i), Offset: int64(g.row) * cluster.ChunkSize, Length: cluster.ChunkSize,
				Purpose: g.Purpose, FromDisk: fromDisk}
			crossing := g.in.enter(ctx)
			o := g.callShard(ctx, cluster.ShardAt{Shard: i, Server: g.Set.Servers[i]}, wire.KindShardRead, q.Append(nil), noBody)
			defer o.body.Release()
			r := parseReply(i, q.Length, o.code, o.header, o.body)
			crossing.end(r.timed, g.Purpose)
			switch {
			case r.code == wire.OK:
				g.data[i], g.parts[i] = r.data, code.Part{Data: r.data.B, Bad: r.bad}
				g.note(func(result *wire.ArchiveStepped) { result.BadBlocks += r.bad.Count() })
			case endsStep(r.code):
				return r.code
			default:
				g.note(func(*wire.ArchiveStepped) { g.unheard[i] = r.code })
			}
			return nil
		})
	}
	return reads.Wait()
}
