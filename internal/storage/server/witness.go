package server

import (
	"bytes"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// unwitnessed has the acknowledgements that wait until most managers have had a signed count from this process.
type unwitnessed struct {
	mu      sync.Mutex
	replies []func()
	telling bool
}

func (s *Server) replyOnceWitnessed(call *link.Request, header []byte) {
	w, header := &s.unwitnessed, bytes.Clone(header)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.replies = append(w.replies, func() { call.Reply(wire.OK, header, buf.Buf{}) })
	if !w.telling {
		w.telling = true
		s.spawn(s.tellManagers)
	}
}

func (w *unwitnessed) take() (replies []func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	replies, w.replies = w.replies, nil
	w.telling = len(replies) > 0
	return replies
}

func (s *Server) tellManagers() {
	for replies := s.unwitnessed.take(); len(replies) > 0; replies = s.unwitnessed.take() {
		began := time.Now()
		s.member.Stand(nil)
		for _, reply := range replies {
			reply()
		}
		gap := timing.QuorumGapPerNode * time.Duration(len(s.member.View().Nodes()))
		wait.Sleep(s.ctx, gap-time.Since(began))
	}
}
