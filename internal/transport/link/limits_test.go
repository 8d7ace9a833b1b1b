package link

import (
	"math"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// One server can hold every unit, and after a restore every epoch takes eight bytes.
func TestAListOfEveryUnitFitsInACall(t *testing.T) {
	const id, epoch, node = cluster.UnitID(math.MaxUint64), cluster.Epoch(math.MaxUint64), placement.MaxNodes
	head := cluster.Head{Epoch: epoch, Seq: math.MaxUint64}
	record := cluster.Unit{ID: id, Epoch: epoch, Size: cluster.MaxUnitSize, Born: epoch, Floor: head, Accepted: epoch,
		Primary: node, Secondary: node, Target: node, Leaving: node}
	volume := cluster.Description{Volume: cluster.Volume{ID: id.Volume(), Name: strings.Repeat("n", 64), Size: cluster.MaxUnitSize, UnitSize: cluster.MaxUnitSize}}
	for name, c := range map[string]struct {
		sender  cluster.Role
		perUnit []any
	}{
		"a delta":  {cluster.Manager, []any{record, volume}},
		"a join":   {cluster.Server, []any{id, epoch}},
		"a report": {cluster.Server, []any{wire.Floor{Unit: id, Epoch: epoch, Seq: head.Seq}, wire.Wait{Unit: id, For: node}, wire.Shortfall{Unit: id, Bytes: cluster.MaxUnitSize}}},
		"a change": {cluster.Server, []any{wire.Claim{Unit: id, Epoch: epoch, Head: head, Bytes: cluster.MaxUnitSize, Lacks: true}}},
		"holdings": {cluster.Server, []any{wire.Holding{Unit: id, Head: head, Generation: math.MaxUint64, Chunks: 1 << 21, End: cluster.MaxUnitSize}}},
		"receipts": {cluster.Gateway, []any{id, wire.Receipt{Head: head, Since: epoch}}},
	} {
		if size := len(wire.Marshal(c.perUnit)) * placement.MaxUnits; size > int(maxHeader(c.sender)) {
			t.Errorf("%s can take %d bytes, and a %s may send %d", name, size, c.sender, maxHeader(c.sender))
		}
	}
}
