package deputylog_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/deputylog"
)

const (
	block       = cluster.BlockSize
	chunkBlocks = cluster.ChunkSize / block
)

func (p process) add(l *deputylog.Log, change wire.Apply, data []byte) {
	end, _ := l.End()
	change.Version = end.Head.Seq + 1
	if !l.Append(markAt(change.Version), &wire.LoggedChange{Before: end, Apply: change, Data: data}) {
		p.Fatal("the log is closed")
	}
}

// model has two chunks in each of three layers. A block is zero, or the byte that fills it.
type model map[int64]*modelChunk

type modelChunk struct {
	version uint64
	blocks  [chunkBlocks]byte
}

func newModel() model {
	m := model{}
	for i := range int64(6) {
		m[cluster.LayerNumber(i/2).At(i%2*cluster.ChunkSize)] = &modelChunk{}
	}
	return m
}

// change makes a random one, which takes some version.
func (m model) change(random *rand.Rand, version uint64) (c wire.Apply, data []byte) {
	layer, column := cluster.LayerNumber(random.IntN(3)), random.Int64N(2)*cluster.ChunkSize
	at, from := layer.At(column), random.IntN(chunkBlocks)
	n := 1 + random.IntN(min(chunkBlocks-from, 64))
	switch kind := random.IntN(20); {
	case kind == 0:
		to := (layer + 1 + cluster.LayerNumber(random.IntN(2))) % 3
		m[to.At(column)], m[at] = &modelChunk{version, m[at].blocks}, &modelChunk{version: version}
		if c = (wire.Apply{Op: wire.ApplyRelink, Offset: at}); to != 0 {
			c.Detail = wire.Marshal(&wire.LayerChange{To: to})
		}
	case kind == 1:
		m[layer.At(0)], m[layer.At(cluster.ChunkSize)] = &modelChunk{version: version}, &modelChunk{version: version}
		c = wire.Apply{Op: wire.ApplyZero, Offset: layer.At(0), Length: 2 * cluster.ChunkSize}
	case kind == 2: // as a snapshot is
		c = wire.Apply{Op: wire.ApplyWrite}
	case kind < 6:
		m[at].version = version
		clear(m[at].blocks[from : from+n])
		c = wire.Apply{Op: wire.ApplyZero, Offset: at + int64(from)*block, Length: int64(n) * block}
	default:
		m[at].version = version
		for i := from; i < from+n; i++ {
			m[at].blocks[i] = byte(1 + random.IntN(255))
			data = append(data, bytes.Repeat(m[at].blocks[i:i+1], block)...)
		}
		c = wire.Apply{Op: wire.ApplyWrite, Offset: at + int64(from)*block}
	}
	return c, data
}

func (m model) check(t *testing.T, l *deputylog.Log, random *rand.Rand) {
	for at, chunk := range m {
		want := wire.Blocks{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()}
		got, err := l.LastWritten(at/cluster.ChunkSize, want)
		if err != nil || got.Version != chunk.version {
			t.Fatalf("the chunk at %d has version %d, want %d: %v", at, got.Version, chunk.version, err)
		}
		for i, b := range chunk.blocks {
			var content []byte
			if want.Has(i) && b != 0 {
				content = bytes.Repeat([]byte{b}, block)
			}
			if !bytes.Equal(got.Blocks[i], content) {
				t.Fatalf("block %d of the chunk at %d is not its last write", i, at)
			}
		}
	}
}

func TestLastWrittenFollowsWritesTrimsAndMerges(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			p, m, random := start(t, disk.NewMem(seed), 1<<30), newModel(), rand.New(rand.NewPCG(seed, 0))
			l := p.begin(1)
			for i := range uint64(100) {
				change, data := m.change(random, first+i+1)
				if p.add(l, change, data); i%10 == 9 && synced(l) {
					m.check(t, l, random)
				}
			}
			m.check(t, start(t, p.disk.Crash(), 1<<30).Claim(l.Name()), random)
		})
	}
}

func TestNoEarlierWriteStandsInForADamagedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t, disk.NewMem(1), 1<<30)
		l := p.begin(1)
		p.add(l, wire.Apply{Op: wire.ApplyWrite}, bytes.Repeat([]byte{'1'}, 2*block))
		p.add(l, wire.Apply{Op: wire.ApplyWrite}, bytes.Repeat([]byte{'2'}, block))
		synced(l)
		names, _ := p.disk.List()
		p.disk.FlipBit(names[0], p.Bytes()-1)
		got, err := l.LastWritten(0, wire.Blocks{3})
		if !errors.Is(err, deputylog.ErrDamaged) || got.Version != 0 || got.Blocks[0] != nil || len(got.Blocks[1]) != block {
			t.Fatalf("got version %d, %d and %d bytes, and %v", got.Version, len(got.Blocks[0]), len(got.Blocks[1]), err)
		}
	})
}
