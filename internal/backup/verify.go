package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Verify reads every object that some finished backups need, each once. It returns them with their faults:
// as Damaged if any of those is damage, and otherwise as Unreadable. One that is deleted meanwhile may be left out.
func (a *Archive) Verify(ctx context.Context, backups []Backup) ([]Backup, error) {
	for _, b := range backups {
		if err := a.Keys.CheckOpen(b); err != nil && len(a.Keys) > 0 && b.State != Unfinished {
			return nil, err
		}
	}
	return a.verify(ctx, backups, a.verifyPacks)
}

// VerifyListing is Verify, but only looks whether each pack is listed with its size. So it needs no recall.
func (a *Archive) VerifyListing(ctx context.Context, backups []Backup) ([]Backup, error) {
	return a.verify(ctx, backups, a.verifyListed)
}

// packCheck returns what is wrong with each of some packs, if anything.
type packCheck func(ctx context.Context, segment int64, packs []pack) ([]error, error)

func (a *Archive) verify(ctx context.Context, backups []Backup, check packCheck) ([]Backup, error) {
	backups = slices.Clone(backups)
	users := map[int64]map[string][]int{} // of each index of each segment
	for i, b := range backups {
		if b.State == Unfinished {
			continue
		}
		for segment, name := range b.record.Indexes {
			if users[segment] == nil {
				users[segment] = map[string][]int{}
			}
			users[segment][name] = append(users[segment][name], i)
		}
	}
	var mu sync.Mutex
	used := slices.Sorted(maps.Keys(users))
	err := each(ctx, len(used), segmentsAtOnce, func(ctx context.Context, at int) error {
		segment := used[at]
		faults, err := a.verifySegment(ctx, segment, slices.Collect(maps.Keys(users[segment])), check)
		mu.Lock()
		defer mu.Unlock()
		for name, found := range faults {
			for _, i := range users[segment][name] {
				backups[i].addFaults(found)
			}
		}
		return err
	})
	for _, b := range backups {
		slices.Sort(b.Faults)
	}
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(backups, func(b Backup) bool {
		deleted := b.State.faulty() && a.isDeleted(ctx, b.ID)
		if deleted {
			a.Notef("Backup %s has been deleted.", b.Ref())
		}
		return deleted
	}), nil
}

func (b *Backup) addFaults(faults []error) {
	for _, fault := range faults {
		b.Faults = append(b.Faults, fault.Error())
		if isDamage(fault) {
			b.State = Damaged
		} else if b.State != Damaged {
			b.State = Unreadable
		}
	}
}

// verifySegment returns the faults that each index has or leads to.
func (a *Archive) verifySegment(ctx context.Context, segment int64, indexes []string, check packCheck) (map[string][]error, error) {
	faults := map[string][]error{}
	users := map[string][]string{} // of each pack
	var packs []pack
	for _, name := range indexes {
		x, err := a.readIndex(ctx, segment, name)
		if err != nil {
			faults[name] = []error{err}
		}
		for _, p := range x {
			if users[p.Name] == nil {
				packs = append(packs, pack{Name: p.Name, Size: p.Size, Plain: p.Plain})
			}
			users[p.Name] = append(users[p.Name], name)
		}
	}
	results, err := check(ctx, segment, packs)
	for i, fault := range results {
		if fault == nil {
			continue
		}
		for _, name := range users[packs[i].Name] {
			faults[name] = append(faults[name], fault)
		}
	}
	return faults, err
}

func (a *Archive) verifyListed(ctx context.Context, segment int64, packs []pack) ([]error, error) {
	present, err := list(ctx, a.place, a.segmentDir(segment))
	if err != nil {
		return nil, err
	}
	results := make([]error, len(packs))
	for i, p := range packs {
		results[i] = a.checkListed(segment, p, present)
	}
	return results, nil
}

func (a *Archive) checkListed(segment int64, p pack, present map[string]int64) error {
	if present[p.Name] != p.Size {
		return fmt.Errorf("%s %w", a.place.Name(a.objectKey(segment, p.Name)), errNotPresent)
	}
	return nil
}

func (a *Archive) verifyPacks(ctx context.Context, segment int64, packs []pack) ([]error, error) {
	results := make([]error, len(packs))
	err := each(ctx, len(packs), packsAtOnce, func(ctx context.Context, i int) error {
		return a.withMemory(packs[i], func(memory []byte) error {
			if len(a.Keys) == 0 {
				_, results[i] = a.readPack(ctx, segment, packs[i], memory)
			} else {
				results[i] = a.withData(ctx, segment, packs[i], memory, func([]byte) error { return nil })
			}
			a.Done.Add(packs[i].Size)
			return nil
		})
	})
	return results, err
}
