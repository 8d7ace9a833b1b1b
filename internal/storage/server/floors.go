package server

import (
	"sync"
	"sync/atomic"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
)

// lateFloors is for a server that joined while a manager was silent, or while its last process may have written alone.
// Its records may then lack floors that only some managers know (manager/floors_awaited.go).
type lateFloors struct {
	once    sync.Once
	done    chan struct{} // closed once floors is set
	floors  map[cluster.UnitID]cluster.Head
	awaited atomic.Pointer[[]string]
}

// managers returns those that the leader last said it waits for.
func (f *lateFloors) managers() []string {
	if awaited := f.awaited.Load(); awaited != nil {
		return *awaited
	}
	return nil
}

// awaitFloors returns the floors that this process's records may lack, once no manager is awaited or the server stops.
func (s *Server) awaitFloors() map[cluster.UnitID]cluster.Head {
	late := &s.lateFloors
	late.once.Do(func() {
		late.done = make(chan struct{})
		s.spawn(func() {
			defer close(late.done)
			late.floors = s.askForFloors()
		})
	})
	select {
	case <-late.done:
		return late.floors
	case <-s.ctx.Done():
		return nil
	}
}

func (s *Server) askForFloors() map[cluster.UnitID]cluster.Head {
	floors := map[cluster.UnitID]cluster.Head{}
	if !s.member.Joined().FloorsAwaited {
		return floors
	}
	for pause := firstReceiptsPause; wait.Sleep(s.ctx, pause); pause = min(2*pause, lastReceiptsPause) {
		answer, err := s.member.Floors(s.ctx)
		s.lateFloors.awaited.Store(&answer.Awaited)
		if err == nil && len(answer.Awaited) == 0 {
			for _, f := range answer.Floors {
				floors[f.Unit] = f.Head()
			}
			break
		}
	}
	return floors
}
