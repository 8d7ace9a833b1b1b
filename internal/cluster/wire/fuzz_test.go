package wire

import (
	"reflect"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

// FuzzMessages checks that no bytes crash a parser, that what parses survives
// a round trip, and that a valid request stays inside its unit.
func FuzzMessages(f *testing.F) {
	stamp := writers.Stamp{Generation: 1, Seq: 2, LowWater: 1}
	f.Add((&IO{Op: Zero, Unit: 1 << 32, Epoch: 3, Offset: 4096, Length: 8192, Writer: stamp}).Append(nil))
	f.Add((&Apply{Session: Session{1, 2, 3}, Index: 1, Op: ApplyChunk, Writer: stamp, Detail: Marshal(Chunk{})}).Append(nil))
	f.Add(Marshal(Open{Record: &Signed{Units: []cluster.Unit{{ID: 1, Primary: 2}}}}))
	told := UnitReceipt{Unit: 4, Receipt: Receipt{cluster.Head{Epoch: 5, Seq: 6}, 7, 8}, Follows: cluster.Head{Epoch: 9, Seq: 10}}
	f.Add((&Round{Joined: 1, Limits: []Limit{{2, 3, told.Follows}}, Receipts: []UnitReceipt{told, {Unit: 11}}}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var round Round
		if round.Parse(b) == OK && string(round.Append(nil)) != string(b) {
			t.Fatalf("%x came back as %+v", b, round)
		}
		const size = 5 << 20
		var io, ioAgain IO
		if io.Parse(b) == OK {
			if ioAgain.Parse(io.Append(nil)) != OK || io != ioAgain {
				t.Fatalf("%+v came back as %+v", io, ioAgain)
			}
			if end := uint64(io.Offset) + uint64(io.Length); io.Valid(int(io.Length), size) && (io.Offset < 0 || end > size) {
				t.Fatalf("%+v is outside its unit", io)
			}
		}
		var apply, applyAgain Apply
		if apply.Parse(b) == OK && (applyAgain.Parse(apply.Append(nil)) != OK || !reflect.DeepEqual(apply, applyAgain)) {
			t.Fatalf("%+v came back as %+v", apply, applyAgain)
		}
		for _, message := range []any{&Open{}, &Join{}, &Report{}, &Change{}, &Inspect{}, &writers.Table{}} {
			_ = Unmarshal(b, message)
		}
	})
}
