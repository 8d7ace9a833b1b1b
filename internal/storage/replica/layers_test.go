package replica_test

import (
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// snapshotStep cuts at the position that the last hold gave. A hold lasts two ticks.
func (s *script) snapshotStep(words []string) {
	id := cluster.SnapshotID(s.number(words[2]))
	s.servers[s.node(words[1])].process.do(func(r *replica.Replica) {
		answer := func(code wire.Code) {
			s.printf("%s: %s, table {%v %v}", strings.Join(words, " "), codeText(code), r.Layers().Layers, r.Layers().Newest)
		}
		var code wire.Code
		switch words[0] {
		case "hold":
			s.held, code = r.HoldWrites(s.now, 2*replica.TickEvery)
		case "cut-layer":
			code = r.Cut(id, s.held, answer)
		case "delete":
			code = r.Delete(id, answer)
		}
		if code != wire.OK || words[0] == "hold" {
			answer(code)
		}
	})
}

// Written is asked only of an Incomplete unit, and no transcript gives one of those a layer.
func (d *disk) Written(cluster.UnitID, cluster.SnapshotID, cluster.SnapshotID, int64) (store.Mask, int64, error) {
	return store.Mask{}, 0, nil
}
