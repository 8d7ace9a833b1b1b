package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

const mib = 1 << 20

func settle() {
	time.Sleep(3 * spareTime)
	synctest.Wait()
}

func TestRoomFollowsData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		empty := m.Used()
		takes := func(what string, from, to int64) {
			t.Helper()
			if settle(); m.Used()-empty < from || m.Used()-empty > to {
				t.Fatalf("%s: %d bytes, not %d to %d", what, m.Used()-empty, from, to)
			}
		}
		if empty > 4*mib {
			t.Fatalf("an empty store takes %d bytes", empty)
		}
		for u := range cluster.UnitID(100) {
			do(t, s, write(u+10, cluster.MaxUnitSize-blockSize, 1, 2))
		}
		takes("a block in each of 100 units", 100*blockSize, 130*blockSize)
		empty = m.Used()
		for i := range int64(96) {
			do(t, s, write(1, i%32*chunkSize, ChunkBlocks, 2))
		}
		takes("32 chunks, written thrice", 32*mib, 33*mib)
		do(t, s, Op{Kind: Zero, Unit: 1, Length: 16 * chunkSize}, Op{Kind: Zero, Unit: 1, Offset: 16 * chunkSize, Length: mib / 2, Version: 3})
		takes("after Zero", 15*mib, 16*mib)

		do(t, s, Op{Kind: Drop, Unit: 1})
		m = m.Crash()
		open(t, m, Options{})
		takes("after Drop and a crash", -mib, mib/4)
	})
}

func TestJournalShrinksWithTheData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		must(t, open(t, m, Options{}).Close())
		empty := m.Used()
		for file := range 2 {
			f, err := m.Open(journalName(file))
			must(t, err)
			must(t, f.Allocate(0, 20*mib))
		}
		s, op := open(t, m, Options{}), write(1, 0, 1, 2)
		do(t, s, op)
		if settle(); m.Used() > empty+mib {
			t.Errorf("%d bytes are in use, and an empty store takes %d", m.Used(), empty)
		}
		holds(t, open(t, m.Crash(), Options{}), op)
	})
}

// fill writes until the store refuses, and returns what it wrote.
func fill(t *testing.T, s *Store, blocks int) (ops []Op) {
	warned := false
	for off := int64(0); ; off += chunkSize {
		op := write(1, off, blocks, uint64(off)+2)
		if err := try(s, op); errors.Is(err, ErrNoSpace) {
			break
		} else {
			must(t, err)
		}
		ops, warned = append(ops, op), warned || s.Usage().Full && s.Usage().Capacity-s.Usage().Used > 2*mib
	}
	if !warned {
		t.Error("Usage gave no warning")
	}
	return ops
}

func TestFullDisk(t *testing.T) {
	for name, c := range map[string]struct {
		disk, capacity int64
		blocks         int
	}{
		"capacity":     {1 << 40, 32 * mib, ChunkBlocks},
		"whole chunks": {48 * mib, 0, ChunkBlocks},
		"journalled":   {48 * mib, 0, 100},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := disk.NewMem(1)
				m.SetCapacity(c.disk)
				s := open(t, m, Options{Capacity: c.capacity})
				ops := fill(t, s, c.blocks)
				if used := s.Usage().Used; used < 30*mib || c.capacity > 0 && used != c.capacity {
					t.Fatalf("refused at %d bytes", used)
				}
				for i := range ops {
					ops[i] = write(1, ops[i].Offset, c.blocks, uint64(i)<<32+5)
					do(t, s, ops[i])
				}
				m = m.Crash()
				s = open(t, m, Options{Capacity: c.capacity})
				for _, op := range ops {
					holds(t, s, op)
				}
				do(t, s, Op{Kind: Drop, Unit: 1})
				if settle(); s.Usage().Full {
					t.Error("still full after Drop")
				}
				do(t, s, ops[:10]...)
			})
		})
	}
}

// TestSomeoneElseFillsTheDisk takes every free byte while writes are in flight.
func TestSomeoneElseFillsTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		do(t, s, write(1, 0, ChunkBlocks, 2), write(2, 0, ChunkBlocks, 2))
		inFlight := func(ops ...Op) chan error {
			done := make(chan error, len(ops))
			m.SetCapacity(1 << 40)
			settle()
			m.HangSyncs(true)
			must(t, s.Submit(Op{Kind: SetState, Unit: 9}))
			synctest.Wait()
			for _, op := range ops {
				op.Done = func(err error) { done <- err }
				must(t, s.Submit(op))
			}
			m.SetCapacity(m.Used())
			m.HangSyncs(false)
			settle()
			return done
		}

		small := write(3, 0, 8, 2)
		must(t, <-inFlight(small))
		m.SetCapacity(m.Used())
		settle()
		unordered := write(4, 0, 1, 2)
		unordered.Head = cluster.Head{}
		for _, op := range []Op{unordered, write(4, 0, 200, 2)} { // the second is too much for the ballast
			if err := try(s, op); !errors.Is(err, ErrNoSpace) || !s.Usage().Full {
				t.Fatalf("a write to a full disk gave %v", err)
			}
		}
		for i := range uint64(20) { // many turns of a journal that cannot grow
			do(t, s, write(1, 0, ChunkBlocks, i+2))
		}
		do(t, s, Op{Kind: Zero, Unit: 1, Length: blockSize, Version: 1}, Op{Kind: Drop, Unit: 2})

		// More than the ballast covers: these wait, and nothing fails.
		large := []Op{write(5, 0, 200, 2), write(5, chunkSize, 200, 3), write(5, 2*chunkSize, 200, 4)}
		done := inFlight(large...)
		if holds(t, s, small); len(done) == len(large) || s.Usage().Failed {
			t.Fatalf("%d writes are done with no room for them, and Usage is %+v", len(done), s.Usage())
		}
		m.SetCapacity(1 << 40)
		for range large {
			must(t, <-done)
		}
		settle()
		do(t, s, write(4, 0, 1, 2))
		s = open(t, m.Crash(), Options{})
		for _, op := range append(large, small) {
			holds(t, s, op)
		}
	})
}
