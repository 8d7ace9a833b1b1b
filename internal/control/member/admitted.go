package member

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// admission is what a node knows of whether the cluster still takes it. Only its health check rests on this.
// Nobody tells it that its credential is revoked, since every node hangs up on that. So that looks like being cut off.
type admission struct {
	// takenAt is when a manager last took its Join or a report.
	takenAt atomic.Pointer[time.Time]
	// denied is set if a manager has since refused a watch.
	denied atomic.Bool
	// alone is set while its direct links to all the peers that it reports on are cut.
	alone atomic.Bool
}

// takenLasts is long enough for a lost report or two.
const takenLasts = 5 * wire.ReportEvery

var (
	errDenied = errors.New("the managers do not know this node: it has been removed, or they are another cluster's; stop it")
	errAlone  = errors.New("no manager answers, and no gateway or partner directly: this node is cut off, or its credential is revoked; see `causeway status`")
)

func (a *admission) noteTaken() {
	a.takenAt.Store(new(time.Now()))
	a.denied.Store(false)
}

func (a *admission) notePeers(peers []*link.Peer) {
	mayAnswer := func(p *link.Peer) bool { return p.Cell() != cluster.Cut }
	a.alone.Store(!slices.ContainsFunc(peers, mayAnswer))
}

// Admitted says why the node is no working part of the cluster, if so. One that has lost only the managers still is.
func (m *Member) Admitted() error {
	switch a := &m.admission; {
	case time.Since(*a.takenAt.Load()) < takenLasts:
	case a.denied.Load():
		return errDenied
	case a.alone.Load():
		return errAlone
	}
	return nil
}
