package keeper

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"causeway/internal/archive/code"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// scrubNap is how long the scrub sleeps before it looks at its setting again.
	scrubNap = 5 * time.Second
	// readBackFor is how long one wire.ShardScrub starts new reads.
	readBackFor = time.Second
)

// scrub reads every complete shard, spread evenly over ScrubEvery. Each pass takes a new random order, so frequent restarts starve no row.
func (k *Keeper) scrub() {
	var owed float64 // rows
	for reckoned := time.Now(); wait.Sleep(k.ctx, scrubNap); {
		shards, _ := k.completeShards()
		if len(shards) == 0 {
			reckoned = time.Now()
		}
		for s, row := range k.shuffledRows(shards) {
			for owed < 1 {
				if !wait.Sleep(k.ctx, scrubNap) {
					return
				}
				_, pass := k.completeShards()
				share := float64(time.Since(reckoned)) / float64(k.host.Member().View().Settings.ScrubEvery)
				owed, reckoned = owed+float64(pass)*min(share, 1), time.Now()
			}
			owed--
			if row == labelRow {
				k.scrubLabel(s)
			} else {
				_ = k.scrubRow(s, row, wire.ForUpkeep) // it notes a bad row itself
			}
			if k.ctx.Err() != nil {
				return
			}
		}
	}
}

// completeShards also counts their rows, with one for each label.
func (k *Keeper) completeShards() (shards []*shard, rows int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.shards {
		if s.complete {
			shards, rows = append(shards, s), rows+s.rows+1
		}
	}
	return shards, rows
}

// shuffledRows holds one shard's list at a time, and passes over a shard that has been dropped.
func (k *Keeper) shuffledRows(shards []*shard) iter.Seq2[*shard, int] {
	return func(yield func(*shard, int) bool) {
		for _, i := range rand.Perm(len(shards)) {
			rows := []int{labelRow}
			k.eachRow(shards[i].id, func(row int, _ uint64) { rows = append(rows, row) })
			for _, j := range rand.Perm(len(rows)) {
				if k.isComplete(shards[i]) && !yield(shards[i], rows[j]) {
					return
				}
			}
		}
	}
}

func (k *Keeper) isComplete(s *shard) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return s.complete
}

func (k *Keeper) scrubRow(s *shard, row int, p wire.Purpose) wire.Code {
	defer k.payment(p)(k.ctx, time.Now(), cluster.ChunkSize)
	data, bad, err := k.readChecked(s.id, row)
	data.Release()
	switch {
	case err != nil:
		return wire.Busy
	case !k.isComplete(s):
		return wire.NotFound
	case !bad.Blocks.Empty():
		k.noteBad(s, row)
		return wire.Corrupt
	}
	return wire.OK
}

// answerScrub reads back part of a shard that has been built.
func (k *Keeper) answerScrub(ctx context.Context, _ cluster.Identity, q wire.ShardScrub) (next int, _ wire.Code) {
	k.mu.Lock()
	s := k.serving(q.ShardRef)
	k.mu.Unlock()
	if s == nil {
		return 0, wire.NotFound
	}
	var rows []int
	k.eachRow(s.id, func(row int, version uint64) {
		if row >= q.From && version != code.Salvaged {
			rows = append(rows, row)
		}
	})
	began := time.Now()
	for i, row := range rows {
		if ctx.Err() != nil || i > 0 && time.Since(began) >= readBackFor {
			return row, wire.OK
		}
		if outcome := k.scrubRow(s, row, q.Purpose); outcome != wire.OK {
			return 0, outcome
		}
	}
	if !k.isComplete(s) {
		return 0, wire.NotFound
	}
	return cluster.SetRows, wire.OK
}
