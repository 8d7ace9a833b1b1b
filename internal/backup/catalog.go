package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"causeway/internal/base/words"
)

// State is what a backup's records say of it. Only Verify and WithFindings look further.
type State string

// The states.
const (
	Whole      State = "whole"
	Unfinished State = "unfinished" // it has no manifest: it is running, or was interrupted
	Damaged    State = "damaged"    // an object is known to be missing or wrong
	Unreadable State = "unreadable" // the place does not serve an object now, which says nothing against the object
)

// faulty reports whether some object of the backup could not be used.
func (s State) faulty() bool { return s == Damaged || s == Unreadable }

// OnceReadable is the advice for an unreadable object. Its backup may be sound, so no message offers to delete that.
const OnceReadable = "run the command again once that can be read"

// Backup is one copy of a snapshot. Of a damaged or unreadable one, only the ID and the volume may be known.
type Backup struct {
	Description
	State State `json:"state"`
	// Data is what a restore writes, and Added what this backup stored itself.
	Data  int64 `json:"data_bytes"`
	Added int64 `json:"added_bytes"`
	// Faults name the objects that are missing, damaged or unreadable.
	Faults []string `json:"faults,omitempty"`
	// record is its manifest, or else its begun record, or else empty.
	record record
	// doubt is why an object could not be read, if that may be the fault of the way to it.
	doubt error
}

// Ref is how a command names exactly this backup.
func (b Backup) Ref() string { return b.Volume + "@" + b.ID }

// number is higher than that of every backup which had begun before. Those that begin together may have the same.
func (b Backup) number() int { return numberOf(b.ID) }

// unknown reports whether neither record could be read, so that it may be of any volume and any snapshot.
func (b Backup) unknown() bool { return b.record.Version == 0 }

func numberOf(id string) int {
	digits, _, _ := strings.Cut(id, "-")
	n, _ := strconv.Atoi(digits)
	return n
}

func describe(r *record, state State) Backup {
	return Backup{Description: r.Description, State: state, Data: r.Data, Added: r.Added, record: *r}
}

var errListed = errors.New("it is listed, but was not found")

// load reads a backup's records. The error is fs.ErrNotExist if it has neither.
// A record that the place does not serve makes the backup unreadable, and so does a listed one that is not found.
// That holds even if the other record is missing, as the manifest of an unfinished backup is.
func (a *Archive) load(ctx context.Context, id string, listed map[string]int64) (Backup, error) {
	read := func(suffix string) (*record, error) {
		r, err := a.readRecord(ctx, id, suffix)
		_, isListed := listed[id+suffix]
		if isListed && errors.Is(err, fs.ErrNotExist) {
			err = a.bad(a.recordKey(id, suffix), errListed)
		}
		return r, err
	}
	manifest, noManifest := read(manifestSuffix)
	begun, noBegun := read(begunSuffix)
	for _, err := range []error{noManifest, noBegun} {
		if errors.Is(err, errLater) || err != nil && ctx.Err() != nil {
			return Backup{}, err
		}
	}
	unfinished := errors.Is(noManifest, fs.ErrNotExist)
	switch {
	case manifest != nil && begun != nil:
		return describe(manifest, Whole), nil
	case unfinished && begun != nil:
		return describe(begun, Unfinished), nil
	case unfinished && errors.Is(noBegun, fs.ErrNotExist):
		return Backup{}, noBegun
	}
	b := describe(cmp.Or(manifest, begun, &record{Description: Description{ID: id, Volume: a.volume}}), Damaged)
	for _, err := range []error{noManifest, noBegun} {
		if err != nil && !isDamage(err) {
			b.State, b.doubt = Unreadable, cmp.Or(b.doubt, err)
		}
	}
	if unfinished && b.State == Unreadable { // it may never have had a manifest
		noManifest = nil
	}
	for _, err := range []error{noManifest, noBegun} {
		if err != nil {
			b.Faults = append(b.Faults, err.Error())
		}
	}
	return b, nil
}

// catalog is an archive's backups at one moment.
type catalog struct {
	names   map[string]int64
	backups []Backup
}

func (c *catalog) has(id string) bool {
	_, begun := c.names[id+begunSuffix]
	_, finished := c.names[id+manifestSuffix]
	return begun || finished
}

// refresh brings a catalog up to date. A listing is not of one instant, so it goes on until two in a row agree.
func (a *Archive) refresh(ctx context.Context, c *catalog) error {
	for {
		names, err := list(ctx, a.place, a.recordsDir())
		if err != nil || c.names != nil && maps.Equal(names, c.names) {
			return err
		}
		finished, err := list(ctx, a.place, a.finishedDir()) // before the manifests are read, since a mark follows its manifest
		if err != nil {
			return err
		}
		found := map[string]bool{}
		for name := range names {
			if parts := recordName.FindStringSubmatch(name); parts != nil {
				found[parts[1]] = true
			}
		}
		ids := slices.Sorted(maps.Keys(found))
		backups := make([]Backup, len(ids))
		err = each(ctx, len(ids), questionsAtOnce, func(ctx context.Context, i int) (err error) {
			backups[i], err = a.load(ctx, ids[i], names)
			return err
		})
		if err != nil {
			return err
		}
		a.findLostManifests(backups, finished)
		*c = catalog{names, backups}
	}
}

// findLostManifests marks as damaged each backup that looks unfinished, though a mark or a later backup says that it was whole.
func (a *Archive) findLostManifests(backups []Backup, finished map[string]int64) {
	wasWhole := map[string]bool{}
	for id := range finished {
		wasWhole[id] = true
	}
	for _, b := range backups {
		wasWhole[b.Base], wasWhole[b.record.Follows] = true, true
	}
	for i, b := range backups {
		if b.State == Unfinished && wasWhole[b.ID] {
			lost := a.bad(a.recordKey(b.ID, manifestSuffix), fs.ErrNotExist)
			backups[i].State, backups[i].Faults = Damaged, []string{lost.Error()}
		}
	}
}

// List returns the backups, oldest first. Those of one origin are together, in the order of their snapshots.
// Origins are in the order in which their last whole backups began.
func (a *Archive) List(ctx context.Context) ([]Backup, error) {
	var c catalog
	err := a.refresh(ctx, &c)
	last := map[Origin]Backup{}
	for _, b := range c.backups {
		if b.State == Whole || last[b.Origin].State != Whole {
			last[b.Origin] = b
		}
	}
	slices.SortStableFunc(c.backups, func(x, y Backup) int {
		return cmp.Or(cmp.Compare(last[x.Origin].ID, last[y.Origin].ID), compareAge(x, y))
	})
	return c.backups, err
}

var errNoBackup = errors.New("no backup")

// Named returns the backups that have an ID, or else a snapshot's name. Without a name it returns all. It fails if there is none.
func (a *Archive) Named(ctx context.Context, name string) ([]Backup, error) {
	all, err := a.List(ctx)
	if err != nil {
		return nil, err
	}
	return a.named(all, name)
}

func (a *Archive) named(all []Backup, name string) ([]Backup, error) {
	found := filter(all, func(b Backup) bool { return name == "" || b.ID == name })
	if len(found) == 0 {
		found = filter(all, func(b Backup) bool { return b.Snapshot.Name == name })
	}
	if len(found) > 0 {
		return found, nil
	}
	wanted := a.volume
	if name != "" {
		wanted += "@" + name
	}
	return nil, fmt.Errorf("%s has %w of %s: `causeway backup list` shows what it has", a.place.Name(""), errNoBackup, wanted)
}

// Choose returns the backup to restore into a cluster: the latest whole one of those that Named finds.
// Where that may not be the one that the user means, it asks for an ID.
func (a *Archive) Choose(ctx context.Context, name, intoCluster string) (Backup, error) {
	all, err := a.List(ctx)
	if err != nil {
		return Backup{}, err
	}
	found, err := a.named(all, name)
	if err != nil {
		return Backup{}, err
	}
	if found[0].ID == name && found[0].State.faulty() {
		// A restore checks every object, so a manifest is enough.
		manifest, err := a.readRecord(ctx, name, manifestSuffix)
		if isDamage(err) {
			return Backup{}, fmt.Errorf("%w: restore another backup", err)
		} else if err != nil {
			return Backup{}, fmt.Errorf("%w: %s", err, OnceReadable)
		}
		return describe(manifest, found[0].State), nil
	}
	bySnapshot := name != "" && found[0].ID != name
	if bySnapshot {
		found = append(found, filter(all, Backup.unknown)...)
	}
	var chosen Backup
	for _, b := range found {
		if b.State == Whole {
			chosen = b
		}
	}
	const remedy = "choose one from `causeway backup list`, and name it as VOLUME@ID"
	for _, b := range slices.Backward(found) {
		otherVolume := b.Origin != chosen.Origin
		notOlder := !otherVolume && b.ID != chosen.ID && !b.precedes(chosen)
		sibling := otherVolume && b.Cluster == chosen.Cluster
		mayBeLater := b.number() >= chosen.number() || notOlder || !chosen.fresh() && (b.unknown() || sibling && !b.predates(chosen))
		otherCluster := b.Cluster != chosen.Cluster && chosen.Cluster != intoCluster
		// After a disaster, a timer may back up an empty volume that was made under the old name.
		muchFuller := otherVolume && b.Data > 2*chosen.Data
		switch {
		case b.State == Damaged && mayBeLater:
			return Backup{}, fmt.Errorf("the latest backup is not whole, since %s: %s", words.And(b.Faults), remedy)
		case b.State == Unreadable && mayBeLater:
			return Backup{}, fmt.Errorf("%s may be the latest backup, but %w: %s, or %s", b.Ref(), b.doubt, OnceReadable, remedy)
		case b.State == Unfinished && mayBeLater:
			a.Notef("Backup %s is unfinished: there is no %s.", b.Ref(), a.place.Name(a.recordKey(b.ID, manifestSuffix)))
		case b.State == Whole && (otherCluster || muchFuller || otherVolume && name != ""):
			return Backup{}, fmt.Errorf("%s and %s are backups of different volumes with one name: %s", b.Ref(), chosen.Ref(), remedy)
		case b.State == Whole && (notOlder || sibling && mayBeLater):
			return Backup{}, fmt.Errorf("nothing shows which of %s and %s has the later data: %s", b.Ref(), chosen.Ref(), remedy)
		}
	}
	if chosen.ID == "" {
		return Backup{}, errors.New("no such backup is whole: `causeway backup create` goes on with an unfinished one")
	}
	if err := a.checkNoSounder(ctx, chosen, found); err != nil {
		return Backup{}, fmt.Errorf("%w: %s", err, remedy)
	}
	if slices.ContainsFunc(found, func(b Backup) bool { return b.State == Whole && b.Origin != chosen.Origin }) {
		a.Notef("An earlier volume called %s has backups here too: see `causeway backup list`.", a.volume)
	}
	return chosen, nil
}

// checkNoSounder fails if the findings say that a chosen backup is damaged, and that another candidate is whole.
// With no such choice a restore goes ahead, since it checks every object, and gets all that it can.
func (a *Archive) checkNoSounder(ctx context.Context, chosen Backup, candidates []Backup) error {
	known, err := a.WithFindings(ctx, candidates)
	if err != nil { // the restore will meet that fault, if it matters
		return nil
	}
	b := known[slices.IndexFunc(known, func(b Backup) bool { return b.ID == chosen.ID })]
	if b.State == Damaged && slices.ContainsFunc(known, func(other Backup) bool { return other.State == Whole }) {
		return fmt.Errorf("the latest backup, %s, is not whole, since %s", b.Ref(), words.And(b.Faults))
	}
	return nil
}

func filter(all []Backup, keep func(Backup) bool) []Backup {
	return slices.DeleteFunc(slices.Clone(all), func(b Backup) bool { return !keep(b) })
}
