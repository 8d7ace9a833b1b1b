package manager

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/incident"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// Incidents are kept beside the log, and not in it: nothing is decided by them, and they must not cost a failover a commit.
// The leader writes them. The others copy its changes each second, and every manager saves what it has.
// A copy says how far it has read the decisions and each gateway's harms. So a new leader goes on from the
// fullest copy in reach, reads the rest again, and counts nothing twice.

const (
	incidentsFile    = "incidents"
	incidentsVersion = 1
	observeEvery     = time.Second
	saveEvery        = 10 * time.Second
	// copyWait is how long a manager waits for another's incidents.
	copyWait = 5 * time.Second
)

// chronicle is the incidents with their bookmarks. It is the content of the file, and answers KindIncidents.
type chronicle struct {
	Version int
	Cluster cluster.Nonce
	// Author is new with each leader. Only within one author's time does a revision name one content.
	Author cluster.Nonce
	Book   incident.Book
	// Epoch is that of the last decision that was read.
	Epoch cluster.Epoch
	Harms map[string]harmMark // by gateway
	// Unled is how long the sender has known of no leader at work. Unless it has Witnessed one, that is since it started.
	Unled     time.Duration
	Witnessed bool
	// Leader is the manager that is the Author.
	Leader string `cbor:",omitempty"`
}

// harmMark is the last Harm that was read from a gateway's process.
type harmMark struct {
	Joined cluster.Epoch
	Seq    uint64
}

// chronicleAt is what the caller of KindIncidents has.
type chronicleAt struct {
	Author   cluster.Nonce
	Revision uint64
}

// archive holds a manager's chronicle.
type archive struct {
	mu sync.Mutex
	chronicle
	// led is when this manager last found a leader at work, if it has witnessed one, or else when it started.
	led       time.Time
	witnessed bool
}

// load does without a file that it cannot read, or that a later release wrote: the other managers have the same.
func (a *archive) load(directory disk.FS) {
	a.led = time.Now()
	var compressed []byte
	var saved chronicle
	data, err := disk.ReadFile(directory, incidentsFile)
	if err == nil && wire.UnmarshalFile(data, &compressed) && wire.Inflate(compressed, &saved) == nil && saved.Version == incidentsVersion {
		a.chronicle = saved
	}
}

// after returns what the holder of a copy lacks.
func (a *archive) after(at chronicleAt) chronicle {
	a.mu.Lock()
	defer a.mu.Unlock()
	if at.Author != a.Author {
		at.Revision = 0
	}
	return chronicle{incidentsVersion, a.Cluster, a.Author, a.Book.After(at.Revision), a.Epoch, maps.Clone(a.Harms), time.Since(a.led), a.witnessed, a.Leader}
}

func (a *archive) change(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
}

// Incidents returns those that this manager knows of, in the order of their IDs.
func (m *Manager) Incidents(wanted func(*incident.Incident) bool) (found []*incident.Incident) {
	m.archive.change(func() {
		for _, in := range m.archive.Book.Incidents {
			if wanted(in) {
				found = append(found, in.Clone())
			}
		}
	})
	return found
}

func (m *Manager) answerIncidents(_ context.Context, _ cluster.Identity, at chronicleAt) (chronicle, wire.Code) {
	return m.archive.after(at), wire.OK
}

// askForIncidents uses the bulk lane, so that a large answer does not delay Raft's heartbeats.
func (m *Manager) askForIncidents(ctx context.Context, manager string, at chronicleAt) (chronicle, error) {
	ctx, cancel := context.WithTimeout(ctx, copyWait)
	defer cancel()
	return link.Ask[chronicleAt, chronicle](ctx, m.cfg.Link.Peer(manager, link.Bulk), wire.KindIncidents, at)
}

// keepIncidents runs until the manager stops.
func (m *Manager) keepIncidents() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	m.tasks.Go(func() { m.saveIncidents(ctx) })
	m.tasks.Go(func() {
		for wait.Sleep(ctx, observeEvery) {
			m.copyIncidents(ctx)
		}
	})
	<-m.log.Done()
}

func (m *Manager) copyIncidents(ctx context.Context) {
	a, leader := &m.archive, m.log.Status().Leader
	if leader == "" || leader == m.cfg.Self.Name {
		return
	}
	var at chronicleAt
	a.change(func() { at = chronicleAt{a.Author, a.Book.Revision} })
	news, err := m.askForIncidents(ctx, leader, at)
	a.change(func() {
		unchanged := at == chronicleAt{a.Author, a.Book.Revision}
		// A leader that has yet to catch up, as after the loss of its disk, has less. One of a cluster that was made afresh counts anew.
		ahead := news.Book.Revision > at.Revision || news.Cluster != a.Cluster && news.Cluster != 0
		if err != nil || !unchanged || !ahead {
			return
		}
		if news.Author == at.Author {
			a.Book.Apply(news.Book)
			news.Book = a.Book
		}
		a.chronicle = news
		if news.Witnessed {
			a.led, a.witnessed = time.Now().Add(-news.Unled), true
		}
	})
}

// saveIncidents writes nothing while no incident changes.
func (m *Manager) saveIncidents(ctx context.Context) {
	var saved chronicleAt
	for running, failing := true, false; running; {
		running = wait.Sleep(ctx, saveEvery)
		if len(m.archive.after(saved).Book.Incidents) == 0 || m.Err() != nil {
			continue
		}
		all := m.archive.after(chronicleAt{})
		err := disk.WriteFile(m.cfg.FS, incidentsFile, wire.MarshalFile(wire.Deflate(all)))
		if err == nil {
			saved = chronicleAt{all.Author, all.Book.Revision}
		} else if !failing && running {
			m.cfg.Log.Warn("cannot save the file "+incidentsFile+"; trying again", "error", err)
		}
		failing = err != nil
	}
}

// takeOverIncidents adopts the fullest chronicle among most managers.
// It returns the time with no leader that ended with this one's election, or false if too few have answered.
func (l *leader) takeOverIncidents(elected incident.Time) (gap incident.Fault, ok bool) {
	ctx, cancel := context.WithCancel(l.ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	var own cluster.Nonce
	var managers []cluster.Address
	l.View(func(s *placement.State) { own, managers = s.Cluster(), slices.Clone(s.Managers()) })
	answers := make(chan chronicle, len(managers))
	for _, m := range managers {
		if m.Name != l.cfg.Self.Name {
			asking.Go(func() {
				if c, err := l.askForIncidents(ctx, m.Name, chronicleAt{}); err == nil {
					answers <- c
				}
			})
		}
	}
	found := []chronicle{l.archive.after(chronicleAt{})}
	for patience := copyWait; len(found) < len(managers) && patience > 0; {
		select {
		case c := <-answers:
			found = append(found, c)
			if len(found) > len(managers)/2 {
				patience = peerWait
			}
		case <-time.After(patience):
			patience = 0
		case <-ctx.Done():
			return gap, false
		}
	}
	if len(found) <= len(managers)/2 {
		return gap, false
	}
	best := chronicle{Cluster: own}
	for _, c := range found {
		if c.Cluster == own && c.Book.Revision > best.Book.Revision {
			best = c
		}
	}
	gap = fault(incident.NoLeader, elected.Add(-timeUnled(found)))
	gap.Restarted = !slices.ContainsFunc(found, func(c chronicle) bool { return c.Witnessed })
	gap.Over, gap.Until = true, elected
	if best.Leader != "" && !gap.Restarted {
		gap.Nodes = []string{best.Leader}
	}
	best.Author, best.Leader = cluster.NewNonce(), l.cfg.Self.Name
	l.archive.change(func() { l.archive.chronicle = best })
	return gap, true
}

// timeUnled goes by the manager that last saw a leader, or if all have restarted since, by the first to start.
func timeUnled(found []chronicle) time.Duration {
	shorter := func(a, b chronicle) int { return cmp.Compare(a.Unled, b.Unled) }
	probers := slices.DeleteFunc(slices.Clone(found), func(c chronicle) bool { return !c.Witnessed })
	if len(probers) == 0 {
		return slices.MaxFunc(found, shorter).Unled
	}
	return slices.MinFunc(probers, shorter).Unled
}
