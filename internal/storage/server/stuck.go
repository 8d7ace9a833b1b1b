package server

import (
	"context"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/timing"
)

// tellStuck gives the word up soon. It is said again for as long as it is true.
func (s *Server) tellStuck(out replica.Stuck) {
	peer := s.partner(out.To).main
	call := peer.Call(wire.KindStuck, wire.Marshal(out.Msg), buf.Buf{}, nil)
	time.AfterFunc(timing.Recent, func() { peer.Cancel(call) })
}

func (s *Server) answerStuck(_ context.Context, from cluster.Identity, word wire.Stuck) (struct{}, wire.Code) {
	s.withUnit(word.Session.Unit, func(r *replica.Replica) { r.PrimaryIsStuck(time.Now(), from.Name, word) })
	return struct{}{}, wire.OK
}
