package server

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func (s *Server) answerUsage(_ context.Context, _ cluster.Identity, q wire.Usage) ([]int64, wire.Code) {
	bytes := make([]int64, len(q.Units))
	for i, id := range q.Units {
		if q.Snapshot != 0 {
			bytes[i] = s.snapshotBytes(id, q.Snapshot)
		} else {
			bytes[i] = s.store.Stored(id)
		}
	}
	return bytes, wire.OK
}
