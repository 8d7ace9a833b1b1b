package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"causeway/internal/backup/place"
)

// Only reading a pack shows that it has rotted, and a backup reads none of those that it shares. So whoever reads packs to
// check them records each fault in the place, as an empty object called a finding. A later backup then stores that data
// again, and Surplus does not count the backups that need the pack.
//
// A finding names an object, not a backup, since a backup that runs beside the check may come to share that object.
// No finding makes a command delete more, so a wrong one costs only space. The next check that reads the object right removes it.

// flaw is what a finding says of its object.
type flaw string

const (
	// flawSeen is a fault that a listing or an index shows again for as long as it lasts. The finding only says where to look.
	flawSeen          flaw = "seen"
	flawRotten        flaw = "rotten"
	flawUndecryptable flaw = "undecryptable" // which only a check with a key can take back
	flawUnserved      flaw = "unserved"      // some S3 servers answer for a rotten object as if they were busy
)

var (
	findingName = regexp.MustCompile(`^(\d+)-(.+\.(?:pack|index))\.(seen|rotten|undecryptable|unserved)$`)

	errFoundDamaged  = errors.New("an earlier check found that")
	errFoundUnserved = errors.New("an earlier check could not read it")
)

// findings has the flaws of a segment's objects, by their names.
type findings map[string][]flaw

// against returns why a pack that is listed with its size is not to be trusted, or nil.
func (f findings) against(name string) error {
	switch flaws := f[name]; {
	case slices.Contains(flaws, flawRotten), slices.Contains(flaws, flawUndecryptable):
		return errFoundDamaged
	case slices.Contains(flaws, flawUnserved):
		return errFoundUnserved
	}
	return nil
}

// flawOf is empty for a fault that says nothing against its object.
func flawOf(name string, fault error) flaw {
	switch {
	case fault == nil, errors.Is(fault, place.ErrArchived), errors.Is(fault, errNoKey):
		return ""
	case strings.HasSuffix(name, indexSuffix), errors.Is(fault, fs.ErrNotExist), errors.Is(fault, errNotPresent):
		return flawSeen
	case errors.Is(fault, errUndecryptable):
		return flawUndecryptable
	case isDamage(fault):
		return flawRotten
	}
	return flawUnserved
}

func (a *Archive) findingsDir() string { return a.volume + "/findings" }

func (a *Archive) findingKey(segment int64, name string, f flaw) string {
	return fmt.Sprintf("%s/%d-%s.%s", a.findingsDir(), segment, name, f)
}

// readFindings returns them by segment.
func (a *Archive) readFindings(ctx context.Context) (map[int64]findings, error) {
	names, err := list(ctx, a.place, a.findingsDir())
	all := map[int64]findings{}
	for name := range names {
		parts := findingName.FindStringSubmatch(name)
		if parts == nil {
			continue
		}
		segment, _ := strconv.ParseInt(parts[1], 10, 64) // one that is too large is beyond any volume
		if all[segment] == nil {
			all[segment] = findings{}
		}
		all[segment][parts[2]] = append(all[segment][parts[2]], flaw(parts[3]))
	}
	return all, err
}

// record brings an object's findings up to date with the fault, if any, that a check has just met. read says that the check
// read the object, and did not only find it listed.
func (a *Archive) record(ctx context.Context, segment int64, name string, old findings, fault error, read bool) error {
	if f := flawOf(name, fault); f != "" && !slices.Contains(old[name], f) {
		return a.put(ctx, a.findingKey(segment, name, f), nil)
	}
	var failure error
	for _, f := range slices.Clone(old[name]) {
		refuted := fault == nil && (f == flawSeen || read && (f != flawUndecryptable || len(a.Keys) > 0))
		// That answer is all that a place gives for a sound pack of its class, so the place serves this one as well as any.
		isServedAgain := f == flawUnserved && errors.Is(fault, place.ErrArchived)
		if refuted || isServedAgain {
			old[name] = slices.DeleteFunc(old[name], func(other flaw) bool { return other == f })
			failure = cmp.Or(failure, a.remove(ctx, a.findingKey(segment, name, f)))
		}
	}
	return failure
}

// retryUnserved reads once more each pack that a check could not, since the fault may have been a passing one.
func (a *Archive) retryUnserved(ctx context.Context) error {
	v, err := a.newVerification(ctx, readingPacks)
	if err != nil {
		return err
	}
	used := slices.Sorted(maps.Keys(v.found))
	return each(ctx, len(used), packsAtOnce, func(ctx context.Context, i int) error {
		found := v.found[used[i]]
		for _, name := range slices.Sorted(maps.Keys(found)) {
			if errors.Is(found.against(name), errFoundUnserved) {
				_, fault := a.readObject(ctx, used[i], name, nil)
				v.note(ctx, used[i], name, fault)
			}
		}
		return nil
	})
}

// WithFindings returns some backups with the faults that earlier checks have recorded. It reads no pack, and changes nothing.
func (a *Archive) WithFindings(ctx context.Context, backups []Backup) ([]Backup, error) {
	found, err := a.readFindings(ctx)
	if err != nil || len(found) == 0 {
		return backups, err
	}
	v := verification{Archive: a, found: found, depth: recordedOnly}
	return v.run(ctx, backups)
}

// Survey sums up what a place has of one volume.
type Survey struct {
	// Latest is the time of the latest whole backup's snapshot, if there is one.
	Latest time.Time
	// Damaged counts the backups that are damaged, or have a pack that a check could not read.
	Damaged int
	// Empty is set if the name has no backup of any volume, as while the place's disk is not mounted.
	Empty bool
}

// Survey goes by the records and the findings. It takes a backup with no readable record for the volume's.
func (a *Archive) Survey(ctx context.Context, of Origin) (Survey, error) {
	all, err := a.List(ctx)
	if err != nil {
		return Survey{}, err
	}
	s := Survey{Empty: len(all) == 0}
	own, err := a.WithFindings(ctx, filter(all, func(b Backup) bool { return b.Origin == of || b.unknown() }))
	for _, b := range own {
		switch {
		case b.State == Damaged || errors.Is(b.doubt, errFoundUnserved):
			s.Damaged++
		case b.State == Unreadable && b.unknown():
			err = cmp.Or(err, b.doubt) // it may be the latest
		case b.State != Unfinished && b.Snapshot.Taken.After(s.Latest):
			s.Latest = b.Snapshot.Taken
		}
	}
	return s, err
}

// spentFindings returns the keys of the findings whose objects are gone, and are needed by no backup.
func (s *sweep) spentFindings(ctx context.Context) (keys []string, _ error) {
	all, err := s.readFindings(ctx)
	if err != nil {
		return nil, err
	}
	for segment, found := range all {
		present, err := list(ctx, s.place, s.segmentDir(segment))
		if err != nil {
			return nil, err
		}
		maps.DeleteFunc(found, func(name string, _ []flaw) bool { _, isPresent := present[name]; return isPresent })
		if len(found) == 0 {
			continue
		}
		for _, b := range s.guarded {
			x, err := s.readIndex(ctx, segment, b.record.Indexes[segment])
			if err != nil { // it may need any
				clear(found)
			}
			for _, p := range x {
				delete(found, p.Name)
			}
		}
		for name, flaws := range found {
			for _, f := range flaws {
				keys = append(keys, s.findingKey(segment, name, f))
			}
		}
	}
	return keys, nil
}
