package store

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

// overwrites returns enough writes for the journal to take several turns, over all the data files.
func overwrites(tag uint64) (ops []Op) {
	for i := range int64(40) {
		ops = append(ops, write(1, i%10*chunkSize+i/10*60*blockSize, 60, tag<<32+uint64(i)<<16))
	}
	return ops
}

func TestShortageOnlyDelays(t *testing.T) {
	for _, shortage := range []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		t.Run(shortage.Error(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := disk.NewMem(1)
				s := open(t, m, Options{})
				do(t, s, overwrites(1)...)
				// It starts later in each round.
				for step := range int32(12) {
					var seen atomic.Int32
					m.Observe(func() {
						if seen.Add(1) == 10*step+1 {
							m.FailOpens(shortage)
							time.AfterFunc(time.Minute, func() { m.FailOpens(nil) })
						}
					})
					do(t, s, overwrites(uint64(step+2))...)
					time.Sleep(2 * time.Minute)
					m.Observe(nil)
				}
				if s.Usage().Failed {
					t.Fatal(s.failure())
				}
				s = open(t, m.Crash(), Options{})
				for _, op := range overwrites(13) {
					holds(t, s, op)
				}
			})
		})
	}
}

func TestFailedSyncNeverPasses(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.ENOMEM} {
		synctest.Test(t, func(t *testing.T) {
			m := disk.NewMem(1)
			s := open(t, m, Options{})
			m.FailSyncs(cause)
			time.AfterFunc(time.Second, func() { m.FailSyncs(nil) })
			if err := try(s, write(1, 0, 1, 2)); !errors.Is(err, ErrFailed) {
				t.Errorf("a sync that failed with %q gave %v", cause, err)
			}
		})
	}
}

func TestOneRestartIsEnoughAfterAMendedDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		var acknowledged []Op
		for i := range int64(2 * stripes) {
			acknowledged = append(acknowledged, write(2, i*chunkSize, 4, uint64(i+1)<<16))
		}
		do(t, s, acknowledged...)
		m.FailWriteBack(syscall.EIO)
		if err := s.Close(); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the checkpoint after the lost writes gave %v", err)
		}
		s = open(t, m, Options{})
		do(t, s, overwrites(1)...)
		must(t, s.Close())
		s = open(t, m.Crash(), Options{})
		for _, op := range acknowledged {
			holds(t, s, op)
		}
	})
}

// The other program takes every byte that the store lets go of, at once.
func TestOverwritesAndTrimsOutlastAProgramThatKeepsTheDiskFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, r := disk.NewMem(1), rand.New(rand.NewPCG(1, 2))
		s := open(t, m, Options{})
		for i := range int64(8) {
			do(t, s, write(1, i*chunkSize, ChunkBlocks, 2))
		}
		var last Op
		for i := range uint64(400) { // over 100 checkpoints
			var states []Op // which make the index file grow
			for u := range cluster.UnitID(250) {
				states = append(states, Op{Kind: SetState, Unit: u + 2, Head: cluster.Head{Epoch: 1 << 60, Seq: 1<<60 + i}})
			}
			do(t, s, states...)
			settle()
			m.SetCapacity(m.Used())
			if time.Sleep(spaceAge); !s.Usage().Full || s.Usage().Spent {
				t.Fatalf("after %d overwrites, Usage is %+v", i, s.Usage())
			}
			last = write(1, r.Int64N(7)*chunkSize, 1+r.IntN(ChunkBlocks), i<<16+3)
			do(t, s, last, Op{Kind: Zero, Unit: 1, Offset: 7*chunkSize + int64(i%ChunkBlocks)*blockSize, Length: blockSize, Version: 1})
		}
		holds(t, open(t, m.Crash(), Options{}), last)
	})
}

func TestOrderedWriteMayUseTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		m.SetCapacity(64 * mib)
		s := open(t, m, Options{})
		m.SetCapacity(m.Used() + 100<<10) // all of it below the headroom
		settle()
		copied := Op{Kind: SetChunk, Unit: 2, Version: 1, Data: tagged(ChunkBlocks, 2), Blocks: Span(0, 64)}
		if err := try(s, copied); !errors.Is(err, ErrNoSpace) {
			t.Errorf("a copy's chunk gave %v", err)
		}
		op := write(1, 0, 64, 2)
		do(t, s, op)
		holds(t, s, op)
		if settle(); !s.Usage().Full || s.Usage().Spent {
			t.Errorf("Usage is %+v", s.Usage())
		}
	})
}

// On a full disk the manifest and the index are written over older files.
func TestPowerLossAtEachStepOnAFullDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		do(t, s, write(1, 0, ChunkBlocks, 2))
		settle()
		m.SetCapacity(m.Used())
		for i := range uint64(40) {
			var mu sync.Mutex
			var crashes []*disk.Mem
			m.Observe(func() {
				mu.Lock()
				defer mu.Unlock()
				crashes = append(crashes, m.Crash())
			})
			table := writers.Table{Writers: map[cluster.Generation]*writers.Writer{1: {Applied: make([]uint64, 10_000)}}}
			do(t, s, Op{Kind: SetState, Unit: 2, Head: cluster.Head{Seq: i + 1}, Writers: &table}, write(1, 0, 200, i<<16+3))
			settle()
			m.Observe(nil)
			for _, crashed := range crashes {
				crashed.SetCapacity(1 << 40)
				again := open(t, crashed, Options{})
				if head, _ := again.State(2); head.Seq < i {
					t.Fatalf("after %d changes a power loss left the head at %d", i, head.Seq)
				}
				must(t, again.Read(1, 0, make([]byte, chunkSize)))
				must(t, again.Close())
			}
		}
		if manifest, err := readManifest(m); err != nil || manifest.generation < 4 {
			t.Errorf("no index file was reused: %+v, %v", manifest, err)
		}
	})
}
