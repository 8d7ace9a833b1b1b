package coder

import (
	"context"
	"maps"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// survey has what each of a set's shards says that it stores. One that did not answer is not Complete.
type survey []wire.ShardRows

// mayHave reports false only if a shard's row is known to be zeros: by its own word, or since k others are zeros there.
func (s survey) mayHave(shard, row int) bool {
	if s[shard].Complete {
		return s[shard].Stored.Has(row)
	}
	zeros := 0
	for i := range s {
		if s[i].Complete && !s[i].Stored.Has(row) {
			zeros++
		}
	}
	return zeros < len(s)-cluster.Parity
}

func (s survey) complete() (n int) {
	for i := range s {
		if s[i].Complete {
			n++
		}
	}
	return n
}

// askRows returns nothing for a server that is gone, or falls silent.
func (c *Coder) askRows(ctx context.Context, set *cluster.ShardSet, at cluster.ShardAt, patience time.Duration) (wire.ShardRows, wire.Code) {
	var rows wire.ShardRows
	s := c.server(c.currentView(), at.Server, link.Main)
	r := call(ctx, s, patience, wire.KindShardRows, wire.Marshal(wire.RefOf(set, at.Shard)), noBody)
	if r.code == wire.OK && wire.Unmarshal(r.header, &rows) != nil {
		return wire.ShardRows{}, wire.Invalid
	}
	return rows, r.code
}

func (c *Coder) survey(ctx context.Context, set *cluster.ShardSet, patience time.Duration) survey {
	s := make(survey, len(set.Servers))
	var asking sync.WaitGroup
	for i, id := range set.Servers {
		asking.Go(func() { s[i], _ = c.askRows(ctx, set, cluster.ShardAt{Shard: i, Server: id}, patience) })
	}
	asking.Wait()
	return s
}

// rowMaps keeps the latest surveys for a moment, since a client maps a volume in many small steps. None can go out of date.
type rowMaps struct {
	mu   sync.Mutex
	kept map[*cluster.ShardSet]*keptSurvey
}

type keptSurvey struct {
	survey
	done  chan struct{}
	asked time.Time
}

const (
	// A survey takes up to 44 KiB.
	keptSurveys = 256
	// mapPatience is how long a client's map waits for a server that is silent.
	mapPatience = timing.Stall
)

func (m *rowMaps) of(set *cluster.ShardSet, ask func() survey) survey {
	m.mu.Lock()
	now := time.Now()
	maps.DeleteFunc(m.kept, func(_ *cluster.ShardSet, s *keptSurvey) bool { return now.Sub(s.asked) > timing.Retry })
	s, found := m.kept[set]
	if !found {
		if m.kept == nil || len(m.kept) >= keptSurveys {
			m.kept = map[*cluster.ShardSet]*keptSurvey{}
		}
		s = &keptSurvey{done: make(chan struct{}), asked: now}
		m.kept[set] = s
	}
	m.mu.Unlock()
	if !found {
		s.survey = ask()
		close(s.done)
	}
	<-s.done
	return s.survey
}

// Holes returns a test of whether the volume's chunk at an offset is known to be zeros. The test holds from the
// offset that is given here up to end. Where too few shards answer, it finds no holes, which is never wrong.
func (c *Coder) Holes(ctx context.Context, volume, archive cluster.VolumeID, offset int64) (isHole func(offset int64) bool, end int64, _ wire.Code) {
	set, _, _, code := c.locate(volume, archive, offset)
	if code == wire.NoRoute {
		return func(int64) bool { return false }, offset + cluster.ChunkSize, wire.OK
	} else if code != wire.OK {
		return nil, 0, code
	}
	rows := c.maps.of(set, func() survey { return c.survey(ctx, set, mapPatience) })
	isHole = func(offset int64) bool {
		_, shard, inShard := set.Code().Locate(offset)
		return !rows.mayHave(shard, int(inShard/cluster.ChunkSize))
	}
	return isHole, int64(set.ID.Index()+1) * set.Code().SetSize(), wire.OK
}
