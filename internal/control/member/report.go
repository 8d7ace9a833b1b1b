package member

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// Reports take at most a reportShare of a node's time, but one is made every wire.ReportEvery. That slows only a server
// with thousands of units in trouble, which needs its cores for those.
const reportShare = 16

// row is the peers that this node reports on.
type row struct {
	// awaited is from the last report.
	awaited []cluster.NodeID
	ids     []cluster.NodeID
	names   []string
	peers   []*link.Peer
}

// report makes the reports, and leaves the newest in each manager's outbox.
func (m *Member) report() {
	var (
		r     row
		limit = rate.NewLimiter(1, wire.Burst)
		due   = time.NewTimer(0)
		// restUntil keeps reports to their share of the time.
		restUntil time.Time
		tookLast  time.Duration
	)
	defer due.Stop()
	for seq := uint64(1); ; seq++ {
		select {
		case <-m.ctx.Done():
			return
		case <-due.C:
		case <-m.wake:
		case <-m.cfg.Link.Changed():
		}
		share, next := wire.ReportPace(len(m.View().nodes))
		if m.cfg.Link.Starved() { // its links change all the time, for no fault of theirs
			share = 1 / wire.ReportEvery.Seconds()
		}
		limit.SetLimit(rate.Limit(share))
		if limit.Wait(m.ctx) != nil || time.Now().Before(restUntil) && !wait.Sleep(m.ctx, time.Until(restUntil)) {
			return
		}
		select {
		case <-m.wake: // this report answers it
		default:
		}
		m.refresh(&r)
		began := time.Now()
		report, troubled := m.observe(&r, seq)
		took := time.Since(began)
		cost := min(took, tookLast) // one hiccup delays no report
		restUntil, tookLast = began.Add(min(reportShare*cost, wire.ReportEvery)), took
		m.post(report)
		m.rounds.findReadyManagers()
		if !troubled {
			next = wire.ReportEvery
		}
		due.Reset(next)
	}
}

// refresh brings the row, and what the link layer monitors, up to date.
func (m *Member) refresh(r *row) {
	v := m.View()
	var partners []cluster.NodeID
	if m.cfg.Partners != nil {
		partners = slices.Sorted(slices.Values(slices.Concat(m.cfg.Partners(), r.awaited)))
	}
	ids := make([]cluster.NodeID, 0, len(r.ids))
	for _, n := range v.nodes {
		if _, partner := slices.BinarySearch(partners, n.ID); n.ID != m.joined.ID && (partner || n.Role != m.cfg.Self.Role) {
			ids = append(ids, n.ID)
		}
	}
	if slices.Equal(ids, r.ids) {
		return
	}
	*r = row{ids: ids, awaited: r.awaited}
	for _, id := range ids {
		name := v.Node(id).Name
		r.names, r.peers = append(r.names, name), append(r.peers, m.peer(name))
	}
	m.cfg.Link.Monitor(r.names)
}

// observe makes a report, and says whether anything in it is amiss.
func (m *Member) observe(r *row, seq uint64) (report *wire.Report, troubled bool) {
	// Applied is read first, so that the rest is at least that new.
	report = &wire.Report{Joined: m.joined.Epoch, Seq: seq, Lead: timing.Cut, Applied: cluster.Epoch(m.applied.Load())}
	report.Status = m.cfg.Status()
	r.awaited = report.Status.Awaited
	report.SmallOnly, report.Expires = m.smallOnly.Load(), m.cfg.Link.Expires()
	v := m.View()
	for i, p := range r.peers {
		id, cell, silent := r.ids[i], p.Cell(), p.Silent()
		report.Cells.Set(id, cell)
		if silent > 0 && silent >= v.Settings.SuspectAfter {
			report.NoRoute = append(report.NoRoute, id)
		}
		late := p.Late()
		if late {
			report.Late = append(report.Late, id)
		}
		if n := v.Node(id); n != nil && !n.Down && (late || cell == cluster.Cut || cell == cluster.Impaired) {
			troubled = true
		}
	}
	report.Losses, report.CutManagers = r.losses(), m.managersWhoseLinkIs(cluster.Cut)
	report.UntriedManagers = m.managersWhoseLinkIs(cluster.Unknown)
	m.cutFrom.Store(new(m.mostlyCutFrom(r)))
	m.noteUnsound(r)
	m.admission.notePeers(r.peers)
	return report, troubled
}

func (m *Member) managersWhoseLinkIs(cell cluster.Cell) []string {
	m.mu.Lock()
	names := slices.Sorted(maps.Keys(m.managers))
	m.mu.Unlock()
	return slices.DeleteFunc(names, func(name string) bool { return m.peer(name).Cell() != cell })
}

// maxLosses keeps a report small. The other ends tell of the rest.
const maxLosses = 16

// losses returns the counts of the impaired links that lose packets.
func (r *row) losses() map[cluster.NodeID]cluster.PacketLoss {
	losses := map[cluster.NodeID]cluster.PacketLoss{}
	for i, p := range r.peers {
		if p.Cell() != cluster.Impaired || len(losses) == maxLosses {
			continue
		}
		if loss := p.Loss(); loss.Lost > 0 {
			losses[r.ids[i]] = loss
		}
	}
	return losses
}

func (m *Member) post(r *wire.Report) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, mgr := range m.managers {
		select {
		case <-mgr.outbox:
		default:
		}
		mgr.outbox <- r // only post fills it, so there is room
	}
}

// deliver sends reports to one manager, one at a time. A report that is not
// answered before the next is due is dropped, not sent late.
func (m *Member) deliver(ctx context.Context, name string, outbox <-chan *wire.Report) {
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-outbox:
			sentAt := time.Now()
			call, cancel := context.WithTimeout(ctx, wire.ReportEvery)
			a, err := link.Ask[*wire.Report, wire.Reported](call, m.peer(name), wire.KindReport, r)
			cancel()
			if len(a.Logged) > 0 && m.cfg.Logged != nil {
				m.cfg.Logged(a.Logged)
			}
			if err == nil {
				m.admission.noteTaken()
				m.rounds.noteReport(r.Seq, time.Since(sentAt))
				m.lease.note(name, &a, sentAt, len(m.View().Managers))
			}
			if err == nil && a.Leader == name {
				m.heardLeader(name)
				m.granted.Store(a.CopyRate)
				m.cfg.Link.HeardLeader()
			}
		}
	}
}
