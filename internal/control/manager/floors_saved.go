package manager

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// While the log takes nothing, a manager may be alone in knowing of a write, for any time. So it then keeps its floors in a file,
// and a leader asks every manager for theirs before it admits a server, and from time to time besides. No write waits for either.

const (
	floorsFile    = "floors"
	floorsVersion = 1
	// floorsRest is how many times as long as a save took the log then has its disk to itself.
	floorsRest  = 4
	gatherEvery = time.Second
)

// savedFloors is the content of the file.
type savedFloors struct {
	Version int
	Cluster cluster.Nonce
	Floors  []wire.Floor
	Early   []earlyFloor `cbor:",omitempty"`
}

func (sf *savedFloors) empty() bool { return len(sf.Floors) == 0 && len(sf.Early) == 0 }

// nextPage returns the unit from which there may be more than this page has, or zero.
func (sf *savedFloors) nextPage() cluster.UnitID {
	var ends []cluster.UnitID
	if n := len(sf.Floors); n >= floorsPerEntry {
		ends = append(ends, sf.Floors[n-1].Unit)
	}
	if n := len(sf.Early); n >= floorsPerEntry {
		ends = append(ends, sf.Early[n-1].Floor.Unit)
	}
	if len(ends) == 0 {
		return 0
	}
	return slices.Min(ends) + 1
}

// floorFile has what the file does.
type floorFile struct {
	saved atomic.Pointer[savedFloors] // nil if there is no file
}

// load does without a file that cannot be read: a manager's disk may always be empty.
func (k *floorFile) load(directory disk.FS) error {
	var saved savedFloors
	data, err := disk.ReadFile(directory, floorsFile)
	if err != nil || !wire.UnmarshalFile(data, &saved) {
		return nil //nolint:nilerr // as above
	}
	if saved.Version != floorsVersion {
		return errors.New("the file " + floorsFile + " is of a later format: run the version of causeway that wrote it, or a newer one")
	}
	k.saved.Store(&saved)
	return nil
}

// addFound takes the floors of the files of receipts, which keep them until the next save.
func (k *floorFile) addFound(found savedFloors) {
	saved := cmp.Or(k.saved.Load(), &savedFloors{Version: floorsVersion, Cluster: found.Cluster})
	if !found.empty() && (found.Cluster == 0 || found.Cluster == saved.Cluster) {
		saved.Early = append(saved.Early, found.Early...)
		k.saved.Store(saved)
	}
}

// unlogged returns the saved floors that a state lacks, or may lack because it has yet to catch up.
func (k *floorFile) unlogged(s *placement.State) (lacked savedFloors) {
	saved := k.saved.Load()
	if saved == nil || s.Cluster() != 0 && s.Cluster() != saved.Cluster {
		return lacked
	}
	lacked.Floors, lacked.Early = judgeEarly(s, saved.Early)
	lacked.Floors = slices.DeleteFunc(append(lacked.Floors, saved.Floors...), func(f wire.Floor) bool { return f.Epoch <= s.Epoch() && !raises(s, f) })
	return lacked
}

// knownFloors returns the highest floor of each unit that this manager has and the log may lack, in the order of their units.
func (m *Manager) knownFloors() (known savedFloors) {
	m.View(func(s *placement.State) {
		saved := m.floorFile.unlogged(s)
		for _, e := range saved.Early {
			m.floors.addEarly(e)
		}
		known = savedFloors{floorsVersion, s.Cluster(), append(m.collectFloors(s), saved.Floors...), m.floors.listEarly()}
	})
	if saved := m.floorFile.saved.Load(); known.Cluster == 0 && saved != nil {
		known.Cluster = saved.Cluster
	}
	slices.SortFunc(known.Floors, func(a, b wire.Floor) int { return cmp.Or(cmp.Compare(a.Unit, b.Unit), b.Head().Compare(a.Head())) })
	known.Floors = slices.CompactFunc(known.Floors, func(a, b wire.Floor) bool { return a.Unit == b.Unit })
	return known
}

// keepFloors runs until the manager stops.
func (m *Manager) keepFloors() {
	ctx, cancel := context.WithCancel(context.Background())
	var helpers sync.WaitGroup
	helpers.Go(func() { <-m.log.Done(); cancel() })
	helpers.Go(func() { m.writeReceipts(ctx) })
	helpers.Go(func() { m.receiptFiles.keepSynced(ctx, m.cfg.FS) })
	defer m.receiptFiles.close()
	defer helpers.Wait()
	for failing, took := false, time.Duration(0); wait.Sleep(ctx, floorsEvery+floorsRest*took); {
		began := time.Now()
		err := errors.Join(m.saveFloors(), m.receiptFiles.takeTurn(func() error { return m.writeFloors(m.knownFloors()) }))
		took = min(time.Since(began), time.Second)
		if err != nil && !failing {
			m.cfg.Log.Warn("cannot save the floors and receipts that expose servers' disks that were reverted; trying again", "error", err)
		}
		failing = err != nil
	}
}

func (m *Manager) saveFloors() error {
	saved := m.floorFile.saved.Load()
	if m.Healthy() != nil {
		known := m.knownFloors()
		unchanged := saved != nil && slices.Equal(known.Floors, saved.Floors) && slices.Equal(known.Early, saved.Early)
		if unchanged {
			return nil
		}
		return m.writeFloors(known)
	}
	var lacked savedFloors
	m.View(func(s *placement.State) { lacked = m.floorFile.unlogged(s) })
	if saved == nil || !lacked.empty() {
		return nil
	}
	if err := m.cfg.FS.Remove(floorsFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.floorFile.saved.Store(nil)
	return nil
}

func (m *Manager) writeFloors(known savedFloors) error {
	if known.empty() {
		return nil
	}
	if err := disk.WriteFile(m.cfg.FS, floorsFile, wire.MarshalFile(known)); err != nil {
		return err
	}
	m.floorFile.saved.Store(&known)
	return nil
}

// floorsFrom returns one page of knownFloors.
func (m *Manager) floorsFrom(first cluster.UnitID) *savedFloors {
	known := m.knownFloors()
	at, _ := slices.BinarySearchFunc(known.Floors, first, func(f wire.Floor, id cluster.UnitID) int { return cmp.Compare(f.Unit, id) })
	known.Floors = known.Floors[at:min(at+floorsPerEntry, len(known.Floors))]
	known.Early = earlyPage(known.Early, first)
	return &known
}

// gatherFloors runs for the whole term, since a manager may come back at any time.
func (l *leader) gatherFloors() {
	for asking := true; asking; asking = wait.Sleep(l.ctx, gatherEvery) {
		l.askForFloors()
	}
}

// askForFloors adds to the batch what the managers in reach know, this one's file included.
// It returns those that servers must wait for.
func (l *leader) askForFloors() (awaited []string) {
	var own cluster.Nonce
	l.View(func(s *placement.State) { own = s.Cluster() })
	members := l.log.Status().Members
	answered := make([]bool, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() { answered[i] = l.takeFloorsOf(member.Name, own) })
	}
	asking.Wait()
	var silent []string
	for i, member := range members {
		if !answered[i] && !member.Learner { // no server reports to a learner
			silent = append(silent, member.Name)
		}
	}
	l.silent.Store(&silent)
	return l.excused.without(silent)
}

// takeFloorsOf adds one manager's floors to the batch, and reports whether it has given them all.
func (l *leader) takeFloorsOf(manager string, own cluster.Nonce) (answered bool) {
	for next := cluster.UnitID(1); next != 0; {
		ctx, cancel := context.WithTimeout(l.ctx, peerWait)
		reply, err := l.askManager(ctx, manager, peerCall{FloorsFrom: next})
		cancel()
		page := reply.Floors
		if page == nil || page.Cluster != own || page.empty() {
			return err == nil
		}
		for _, f := range page.Floors {
			l.floors.add(f)
		}
		for _, e := range page.Early {
			l.floors.addEarly(e)
		}
		next = page.nextPage()
	}
	return true
}
