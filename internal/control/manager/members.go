package manager

import (
	"context"
	"errors"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// caller returns the log's record of the node that a certificate names. The
// code is Busy for an unknown name, as this manager may not have applied its join yet.
func caller(s *placement.State, from cluster.Identity) (*placement.Node, wire.Code) {
	switch n := s.Named(from.Name); {
	case n == nil:
		return nil, wire.Busy
	case n.Role != from.Role:
		return nil, wire.Denied
	default:
		return n, wire.OK
	}
}

func (l *leader) join(ctx context.Context, from cluster.Identity, q wire.Join) (wire.Joined, error) {
	if q.Trial {
		return l.tryJoin(from, q)
	}
	var unfit error
	l.View(func(s *placement.State) { unfit = s.CheckJoin(from, &q) })
	if unfit != nil {
		return wire.Joined{Refusal: unfit.Error()}, nil
	}
	if refusal, err := l.checkDisk(ctx, from, q); err != nil || refusal != "" {
		return wire.Joined{Refusal: refusal}, err
	}
	if restoring := l.restoring(); restoring && from.Role == cluster.Server {
		return wire.Joined{}, wire.Stale // asks for its inventory
	} else if restoring {
		return wire.Joined{}, wire.Busy
	}
	var replace cluster.Epoch
	var tooMany error
	l.View(func(s *placement.State) { replace, tooMany = s.Named(from.Name).WouldReplace(&q), s.CheckRoomFor(from) })
	if tooMany != nil {
		return wire.Joined{Refusal: tooMany.Error()}, nil
	}
	if replace != 0 {
		return wire.Joined{Replace: replace}, nil
	}
	j := &placement.Join{From: from, Join: q}
	// The new process reads its floors once, so its predecessor's last report goes first, whichever manager has it.
	floorsAwaited := from.Role == cluster.Server && q.Cluster != 0 && len(l.askForFloors()) > 0
	if err := l.commitFloors(); err != nil {
		return wire.Joined{}, err
	}
	l.View(func(s *placement.State) {
		if s.DescribeDisk(j); from.Role != cluster.Gateway {
			j.Portal = ""
		}
	})
	j.Written, j.Incomplete, j.Behind, j.Reached, j.Record = nil, nil, nil, wire.Reached{}, nil // too long for the log
	result, err := l.propose(ctx, &placement.Command{Join: j})
	if errors.Is(result.Err, placement.ErrRestoring) {
		err = wire.Busy
	}
	l.View(func(s *placement.State) { result.Joined.FloorsAwaited = floorsAwaited || mayHaveWrittenAlone(s, from) })
	return result.Joined, err
}

// report runs on the link's reader: the locks that it takes are held only for computation.
func (m *Manager) report(r *link.Request) {
	m.counts.reports.Add(1)
	reply, code := m.takeReport(m.now(), r.From, r.Caller().Credential, r.Header)
	reply.Leader = m.log.Status().Leader
	r.Reply(code, wire.Marshal(reply), buf.Buf{})
}

func (m *Manager) takeReport(now time.Duration, from cluster.Identity, shown cluster.Credential, encoded []byte) (reply wire.Reported, code wire.Code) {
	var report wire.Report
	if wire.Unmarshal(encoded, &report) != nil {
		return reply, wire.Invalid
	}
	report.Credential = shown
	m.withEvidence(func(s *placement.State) {
		var n *placement.Node
		if n, code = caller(s, from); code != wire.OK {
			return
		}
		id := n.ID
		m.changeMatrix(func(x *matrix.Matrix) { x.Report(now, id, report) })
		if report.Joined >= n.Joined { // a process that was replaced says nothing of what its successor has heard
			m.applied.record(n.ID, report.Applied)
		}
		if n.Role == cluster.Gateway {
			reply.Behind = !m.leases.renew(n.ID, now, &m.applied)
		}
		if n.Role == cluster.Server {
			m.noteGeneration(s, report.Status.Generation)
			reply.Logged = m.takeFloors(s, n.ID, report.Status.Floors)
			reply.CopyRate = m.copiers.share(now, &n.Node, slices.ContainsFunc(report.Status.Copies, func(c wire.CopyProgress) bool { return !c.Stopped }), s.Settings())
		}
	})
	return reply, code
}
