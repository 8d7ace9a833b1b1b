package manager

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
	"causeway/internal/control/snapshots"
)

// A volume's policy keeps a snapshot of its own, and archives that once it is old enough, with little written above it. Mere
// mounting writes, so "left alone" cannot mean nothing. If more is written, it takes another snapshot.
//
// It does only what an operator's commands could, with their checks. So a wrong clock or count costs time or space, and no data.

const (
	// A volume is left alone while less than one part in leftAloneShare of its data is written.
	leftAloneShare = 100
	// One that has a base is archived again once it stores one part in againShare of that base's data.
	againShare = 4
	// A policy looks at its volume so many times while it waits, within these bounds.
	looksPerWait            = 64
	soonestLook, latestLook = time.Second, 12 * time.Hour
)

// policyLook is the outcome of the last look at a volume.
type policyLook struct {
	basis policyBasis
	next  time.Duration
	// waits is the rest of a sentence.
	waits string
}

// policyBasis is what an operator can change at once. A look at another basis says nothing.
type policyBasis struct {
	after   time.Duration
	archive cluster.VolumeID
}

func basisOf(v *cluster.Volume) policyBasis {
	live, _ := v.LiveArchive()
	return policyBasis{v.ArchiveAfter, live.ID}
}

// PolicyWaits says what a volume's policy waits for. It is empty unless this manager leads, and has looked.
func (m *Manager) PolicyWaits(v *cluster.Volume) string {
	if l := m.leader.Load(); l != nil {
		if look, found := l.archivist.policies.Load(v.ID); found && look.(policyLook).basis == basisOf(v) {
			return look.(policyLook).waits
		}
	}
	return ""
}

// followed is a volume that has a policy, or that policy's snapshot.
type followed struct {
	cluster.Volume
	snapshots snapshots.Set
	// baseData is what its base has.
	baseData int64
}

func (k *archivist) followPolicies() {
	for wait.Sleep(k.l.ctx, soonestLook) {
		for _, id := range k.duePolicies() {
			v, found := k.followed(id)
			if !found {
				continue
			}
			look, pause := policyLook{basis: basisOf(&v.Volume)}, soonestLook
			if live, _ := v.LiveArchive(); live.Pins() { // which asks no server, and should be seen to end
				look.waits = live.Name() + " is being made"
			} else if err := k.followPolicy(v); err != nil {
				look.waits, pause = err.Error(), min(max(v.ArchiveAfter/looksPerWait, soonestLook), latestLook)
			}
			look.next = k.l.now() + pause
			k.policies.Store(id, look)
		}
	}
}

func (k *archivist) duePolicies() (due []cluster.VolumeID) {
	k.l.View(func(s *placement.State) {
		k.policies.Range(func(id, _ any) bool {
			if s.Volume(id.(cluster.VolumeID)) == nil {
				k.policies.Delete(id)
			}
			return true
		})
		for v := range s.EachVolume() {
			if _, hasSnapshot := s.SnapshotsOf(v.ID).ForArchive(); s.Restoring() || v.ArchiveAfter == 0 && !hasSnapshot {
				continue
			}
			if look, found := k.policies.Load(v.ID); !found || look.(policyLook).basis != basisOf(v) || k.l.now() >= look.(policyLook).next {
				due = append(due, v.ID)
			}
		}
	})
	return due
}

func (k *archivist) followed(id cluster.VolumeID) (v followed, found bool) {
	k.l.View(func(s *placement.State) {
		if found = s.Volume(id) != nil; found {
			v = followed{Volume: *s.Volume(id), snapshots: s.SnapshotsOf(id)}
			base, _ := v.Base()
			for _, set := range s.SetsOf(base.ID) {
				v.baseData += set.Data
			}
		}
	})
	return v, found
}

// followPolicy takes one step, or returns what it waits for.
func (k *archivist) followPolicy(v followed) (err error) {
	own, hasOwn := v.snapshots.ForArchive()
	live, archived := v.LiveArchive()
	switch {
	case hasOwn && (v.ArchiveAfter == 0 || archived && (live.Stage != cluster.Shed || live.Snapshot == own.ID)):
		return k.dropOwnSnapshot(v, own)
	case v.ArchiveAfter == 0:
		return nil
	}
	if k.l.View(func(s *placement.State) { err = s.CheckArchive(v.ID, true) }); err != nil {
		return err
	}
	stored, err := k.storedOf(&v.Volume, 0)
	switch {
	case err != nil:
		return err
	case stored == 0 && !archived:
		return errors.New("nothing has been written")
	case !hasOwn && (stored == 0 || stored < v.baseData/againShare):
		return fmt.Errorf("it is archived, and what has been written since is less than a quarter of %s", live.Name())
	case !hasOwn:
		return k.l.TakeSnapshot(k.l.ctx, v.ID, v.snapshots.RequestForArchive(), placement.Command{})
	}
	inSnapshot, err := k.storedOf(&v.Volume, own.ID)
	due := time.Unix(0, own.Wall).Add(v.ArchiveAfter)
	switch {
	case err != nil:
		return err
	case stored-inSnapshot > (inSnapshot+v.baseData)/leftAloneShare:
		return k.dropOwnSnapshot(v, own)
	case time.Now().Before(due):
		return fmt.Errorf("it must be left alone until %s UTC", due.UTC().Format(time.DateTime))
	}
	if oldest, _ := v.snapshots.Ready(slices.Min(v.snapshots.IDs(cluster.SnapshotReady))); oldest.ID != own.ID {
		return fmt.Errorf("snapshot %s@%s is older than the policy's, and must be deleted first", v.Name, oldest.Name)
	}
	return k.l.PlacingArchive(k.l.ctx, func() error {
		p, err := k.l.PlanArchive(k.l.ctx, ArchiveRequest{Volume: v.Volume, Snapshot: own, Codes: cluster.Codes, Replaces: true})
		if err != nil {
			return err
		}
		return k.propose(k.l.ctx, placement.ArchiveCommand{Create: &p.NewArchive})
	})
}

func (k *archivist) dropOwnSnapshot(v followed, own cluster.Snapshot) error {
	if own.Cloned || own.LockedUntil != 0 {
		return fmt.Errorf("its snapshot %s@%s is locked or cloned, so it cannot take another", v.Name, own.Name)
	}
	_, err := k.l.changeSnapshots(k.l.ctx, placement.Command{}, snapshots.Command{Volume: v.ID, Delete: own.ID})
	return err
}

// storedOf returns what a volume's units store of a snapshot, or with zero in all.
func (k *archivist) storedOf(v *cluster.Volume, snapshot cluster.SnapshotID) (bytes int64, _ error) {
	units, err := k.l.storedBy(k.l.ctx, v, snapshot)
	for _, stored := range units {
		bytes += stored
	}
	return bytes, err
}
