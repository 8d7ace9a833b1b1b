package server

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// floor keeps the log told of how far a unit's acknowledged writes have come.
//
// A disk that was put back to a state from this same start looks whole. If the
// other copy is stale or was put back too, and no gateway remembers, only the log
// can tell. Telling it before each acknowledgement would put the managers on the
// path of every write. So the head goes with each of the server's reports, until
// a manager answers that the log has it.
type floor struct {
	acknowledged, logged cluster.Head
}

// reached returns the highest head that this copy knows every current copy to have reached.
//
// A primary serves only once they all hold what it had when it began to lead. So
// it reports its predecessor's last writes too, even if that one has gone.
func (u *unit) reached() cluster.Head {
	if u.acknowledged.Compare(u.inherited) < 0 && u.serving() {
		u.acknowledged = u.inherited
	}
	return u.acknowledged
}

// unlogged returns the floor to report, if the log may lack it.
func (u *unit) unlogged() (wire.Floor, bool) {
	head := u.reached()
	return wire.Floor{Unit: u.id, Epoch: head.Epoch, Seq: head.Seq},
		u.rec.Raises(head) && head.Compare(u.logged) > 0 && (u.rec.Primary == u.s.id || u.rec.Secondary == u.s.id)
}

// noteLogged takes a manager's word that the log has these floors.
func (s *Server) noteLogged(floors []wire.Floor) {
	for _, f := range floors {
		if u := s.unit(f.Unit); u != nil {
			u.mu.Lock()
			u.logged = cluster.MaxHead(u.logged, f.Head())
			u.unlock()
		}
	}
}
