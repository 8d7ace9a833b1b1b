package writers

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"causeway/internal/cluster"
)

// However writes are repeated and reordered, none takes effect twice, none
// lands below a low-water mark that has been recorded, and none lands after a newer generation's.
func TestWritesTakeEffectOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shared := rapid.Bool().Draw(t, "shared")
		var table Table
		var newest cluster.Generation
		landed := map[[2]uint64]bool{}
		marks := map[cluster.Generation]uint64{}
		for range 100 {
			s := Stamp{Generation: cluster.Generation(rapid.IntRange(1, 3).Draw(t, "generation")), Shared: shared}
			s.Seq = rapid.Uint64Range(1, 20).Draw(t, "seq")
			s.LowWater = rapid.Uint64Range(1, s.Seq).Draw(t, "low water")
			key, want := [2]uint64{uint64(s.Generation), s.Seq}, Fresh
			switch {
			case !shared && s.Generation < newest:
				want = Displaced
			case s.Seq < marks[s.Generation]:
				want = Superseded
			case landed[key]:
				want = Duplicate
			}
			if got := table.Rule(s); got != want {
				t.Fatalf("%+v: ruled %d, want %d", s, got, want)
			}
			if want == Fresh {
				before := table.Clone()
				table.Record(s)
				if before.Record(s); !reflect.DeepEqual(before, table) {
					t.Fatal("a clone recorded the same write differently")
				}
				landed[key], newest, marks[s.Generation] = true, max(newest, s.Generation), max(marks[s.Generation], s.LowWater)
			}
		}
	})
}

// However many writers have come and gone, one that is still connected may write, and no other.
func TestFenceForgetsOnlyEndedWriters(t *testing.T) {
	var table Table
	write := func(g cluster.Generation) Stamp { return Stamp{Generation: g, Seq: 1, LowWater: 1, Shared: true} }
	table.Record(write(1))
	for g := cluster.Generation(3); g < 3*MaxShared; g++ {
		if table.Crowds(g) {
			table = table.Behind(&cluster.Fence{Horizon: g - 1, Spared: []cluster.Generation{1, 2}})
		}
		table.Record(write(g))
	}
	table = table.Behind(&cluster.Fence{Horizon: 4, Spared: []cluster.Generation{1, 2, 3}}) // an older one revives nobody
	for g, want := range map[cluster.Generation]Ruling{1: Duplicate, 2: Fresh, 3: Displaced, 3*MaxShared - 1: Duplicate, 3 * MaxShared: Fresh} {
		if got := table.Rule(write(g)); got != want {
			t.Errorf("generation %d: ruled %d, want %d", g, got, want)
		}
	}
}

// Journals from before there were fences replay as they were written.
func TestForgottenSharedWriterIsDisplaced(t *testing.T) {
	var table Table
	for g := range cluster.Generation(MaxShared + 1) {
		table.Record(Stamp{Generation: 1, Seq: uint64(g) + 1, LowWater: uint64(g) + 1, Shared: true})
		table.Record(Stamp{Generation: g + 2, Seq: 1, LowWater: 1, Shared: true})
	}
	for generation, want := range map[cluster.Generation]Ruling{1: Superseded, 2: Displaced, MaxShared: Duplicate} {
		if got := table.Rule(Stamp{Generation: generation, Seq: 1, LowWater: 1, Shared: true}); got != want {
			t.Errorf("generation %d: ruled %d, want %d", generation, got, want)
		}
	}
	if len(table.Writers) != MaxShared {
		t.Errorf("%d writers are remembered", len(table.Writers))
	}
}

// Whatever mixture of marks and none a table has, it takes for a duplicate just the write that had the number.
func TestOnlyTheWriteThatLandedIsADuplicate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table Table
		var lowWater uint64
		landed := map[uint64]uint32{}
		for range 100 {
			s := Stamp{Generation: 1, Seq: rapid.Uint64Range(1, 20).Draw(t, "seq"), Mark: rapid.Uint32Range(0, 2).Draw(t, "mark")}
			s.LowWater = rapid.Uint64Range(1, s.Seq).Draw(t, "low water")
			want := Fresh
			if mark, found := landed[s.Seq]; s.Seq < lowWater || found && mark != s.Mark {
				want = Superseded
			} else if found {
				want = Duplicate
			}
			if got := table.Rule(s); got != want {
				t.Fatalf("%+v: ruled %d, want %d", s, got, want)
			}
			if want == Fresh {
				table.Record(s)
				table, landed[s.Seq], lowWater = table.Clone(), s.Mark, max(lowWater, s.LowWater)
			}
			if !table.Valid() {
				t.Fatalf("the table is not valid after %+v", s)
			}
		}
	})
}
