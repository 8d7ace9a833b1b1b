package placement

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"github.com/dustin/go-humanize"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

const (
	// MaxUnits bounds the cluster's units: every gateway keeps all their records.
	MaxUnits = 400_000
	// MaxVolumeUnits bounds one volume's units, which one entry places.
	MaxVolumeUnits = 131_072
	// sector divides every volume's size.
	sector = 512
	// maxAccess bounds each access list.
	maxAccess = 1024
)

var (
	volumeName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)
	clientName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,252}$`)
)

func sized(n int64) string { return humanize.IBytes(uint64(n)) }

func (s *State) volume(name string) (*volume, error) {
	if v := s.volumeNames[name]; v != nil {
		return v, nil
	}
	return nil, fmt.Errorf("there is no volume %q: `causeway volume list` shows them", name)
}

func (s *State) checkNewName(name string) error {
	if s.volumeNames[name] != nil {
		return fmt.Errorf("volume %s already exists: choose another name, or delete it first", name)
	}
	return CheckVolumeName(name)
}

// CheckVolumeName refuses what no volume may be called.
func CheckVolumeName(name string) error {
	if !volumeName.MatchString(name) {
		return fmt.Errorf("%q cannot name a volume: use up to 128 letters, digits, '.', '_' and '-', starting with a letter or digit", name)
	}
	return nil
}

func chooseUnitSize(size, asked int64) (int64, error) {
	if asked < 0 || asked > cluster.MaxUnitSize {
		return 0, fmt.Errorf("a unit cannot have %d bytes: give a unit size of at most %s", asked, sized(cluster.MaxUnitSize))
	}
	// A size such as 1MB is not whole blocks.
	return roundUp(cmp.Or(asked, defaultUnitSize5(size)), cluster.BlockSize), nil
}

func (t *txn) createVolume(c *CreateVolume) error {
	if err := t.checkNewName(c.Name); err != nil {
		return err
	}
	v := &volume{Volume: cluster.Volume{ID: t.p.LastVolume + 1, Name: c.Name, Shared: c.Shared}}
	if err := v.setLayout(c.Size, c.UnitSize, c.Stripe); err != nil {
		return err
	}
	if err := t.giveLists(&v.Volume, cluster.GivenLists{Readers: c.Readers, Writers: c.Writers}); err != nil {
		return err
	}
	copies, err := t.copiesFor(c)
	if err != nil {
		return err
	}
	v.Copies, v.Series = copies, t.series()
	created := fact.Fact{Kind: fact.Created}
	if c.Parent != (cluster.Parent{}) {
		if err := t.inherit(v, c.Parent, c.Size); err != nil {
			return err
		}
		created = fact.Fact{Kind: fact.Cloned, Other: t.ParentName(c.Parent)}
	}
	if err := t.grow(v, c.Size); err != nil {
		return err
	}
	t.p.LastVolume = v.ID
	t.p.Volumes = append(t.p.Volumes, v)
	t.enter(v)
	t.noteClones(v.Parent.Volume)
	t.owners().OutdateOnNew(v.owned())
	t.decideVolume(v, ActionCreate, created)
	return nil
}

func roundUp(n, to int64) int64 { return (n + to - 1) / to * to }

// unitsToAdd returns how many units a volume lacks for a size, or why it cannot have them.
func (s *State) unitsToAdd(v *volume, size int64) (int, error) {
	if size <= 0 {
		return 0, fmt.Errorf("a volume cannot have %d bytes: give a size such as 10GiB", size)
	}
	units := v.Layout().Units(size)
	if units > MaxVolumeUnits {
		return 0, fmt.Errorf("%s in units of %s is %d units, and a volume may have %d: choose a larger unit size or a smaller volume",
			sized(size), sized(v.UnitSize), units, MaxVolumeUnits)
	}
	added := units - len(v.Records)
	switch {
	case s.index.units+added > MaxUnits:
		return 0, fmt.Errorf("%d more units would take the cluster past its limit of %d: choose a larger unit size, or delete a volume and empty the trash", added, MaxUnits)
	case added <= 0:
		return 0, nil
	}
	return added, s.needsRacks(v.Name, v.CopyCount())
}

// grow sets a volume's size and places the units that it lacks, or changes nothing.
func (t *txn) grow(v *volume, size int64) error {
	added, err := t.unitsToAdd(v, size)
	if err != nil {
		return err
	}
	if added > 0 {
		servers, err := t.placerFor(added, v.CopyCount())
		if err != nil {
			return err
		}
		t.epoch()
		for range added {
			u := &Unit{Unit: cluster.Unit{ID: cluster.UnitOf(v.ID, len(v.Records)), Born: t.p.Epoch}}
			v.stamp(u)
			u.SetCopies(servers.forNewUnit(), nil)
			v.Records = append(v.Records, u)
			t.place(u, nil)
		}
	}
	v.Size = roundUp(size, sector)
	t.index.promise(v)
	return nil
}

// stamp gives a unit's record what follows from its volume's.
func (v *volume) stamp(u *Unit) {
	u.Size, u.Shared = v.UnitSize, v.Shared
	u.Inherited = v.InheritedBy(u.ID.Index())
	if u.SparedRollback == 0 || u.SparedRollback != v.Rollback.Epoch {
		u.Rollback = v.Rollback.Of(u.ID.Index())
	}
}

// decideVolume decides a fact, and fills in the volume's name and sizes.
func (t *txn) decideVolume(v *volume, action Action, f fact.Fact) {
	f.Name, f.Size, f.UnitSize, f.Count = v.Name, v.Size, v.UnitSize, len(v.Records)
	c := t.epoch()
	c.volumes = append(c.volumes, v.ID)
	t.date(v, action)
	if (action == ActionTrash || action == ActionDelete) && t.HasClients(v.Name) {
		c.vacated = append(c.vacated, v.Name)
	}
	t.noteRetired(v.Name)
	t.result.Volume = v.Volume
	t.decide(Decision{Action: action, Volumes: []string{v.Name}, Fact: f})
}

func (t *txn) resizeVolume(c *ResizeVolume) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	if err := v.needsSizes(); err != nil {
		return err
	}
	if c.Size <= v.Size {
		if roundUp(c.Size, sector) != v.Size {
			return fmt.Errorf("volume %s has %s and cannot shrink, which would drop data that clients may still use: copy it to a smaller volume", v.Name, sized(v.Size))
		}
		t.result.Volume = v.Volume
		return nil
	}
	if err := t.grow(v, c.Size); err != nil {
		return err
	}
	t.decideVolume(v, ActionResize, fact.Fact{Kind: fact.Grew})
	return nil
}

// confirmedVolume returns the volume of a name, if it is the one that the operator agreed to delete.
func (t *txn) confirmedVolume(name string) (*volume, error) {
	v, err := t.volume(name)
	if c := t.cmd.Confirmed; err == nil && c != nil && c.Volume != v.ID {
		return nil, fmt.Errorf("volume %s was replaced after the deletion was confirmed, so nothing was done: run the command again", name)
	}
	return v, err
}

func (t *txn) deleteVolume(name string) error {
	v, err := t.confirmedVolume(name)
	if err == nil {
		t.destroy(v, fact.Deleted)
	}
	return err
}

// destroy forgets a volume, so that servers delete its units.
func (t *txn) destroy(v *volume, why fact.Kind) {
	for _, u := range v.Records {
		t.index.count(u, -1)
	}
	for _, a := range v.Archives {
		t.forgetArchive(a)
	}
	i, _ := slices.BinarySearchFunc(t.p.Volumes, v.ID, func(v *volume, id cluster.VolumeID) int { return cmp.Compare(v.ID, id) })
	t.p.Volumes = slices.Delete(t.p.Volumes, i, i+1)
	t.withdraw(v)
	t.noteDestroyed(v)
	t.noteClones(v.Parent.Volume)
	t.epoch().noteHolders(v.Records)
	t.decideVolume(v, ActionDelete, fact.Fact{Kind: why})
}
