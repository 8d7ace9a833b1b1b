package server

import (
	"reflect"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/storage/replica"
)

// Safety never rests on a silence or on the verdict down. So only the units that a client waits for need hear of those
// at once. Any other news of a server, such as its restart, reaches every unit before the delta counts as applied.

func (u *unit) step() { u.do(func(r *replica.Replica) { r.Step(time.Now()) }) }

// stepAfter follows a change of a node's record. was may be nil.
func (s *Server) stepAfter(was *cluster.Node, now cluster.Node) {
	convicted := was != nil && !was.Down && now.Down && now.Role == cluster.Server && now.ID != s.id
	if was != nil {
		now.Down = was.Down
	}
	switch {
	case !reflect.DeepEqual(was, &now):
		for _, u := range s.activeUnits.dependingOn(now.ID) {
			u.step()
		}
	case convicted:
		s.stepConvicted(&now)
	default:
		s.stepShared(now.ID)
	}
}

// stepShared has the units that depend on a server look at their rules again, because it has fallen silent or come back.
func (s *Server) stepShared(id cluster.NodeID) {
	for i, u := range s.activeUnits.dependingOn(id) {
		u.mu.Lock()
		if i < idleTogether || u.replica.Awaited() {
			u.replica.Step(time.Now())
			u.flush()
		} else {
			u.watch()
		}
		u.mu.Unlock()
	}
}
