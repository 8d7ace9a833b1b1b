package server

import (
	"cmp"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	catalogFile = "catalog"
	// Before version 4 the file is one savedCatalog, as wire.MarshalFile makes it. Version 1 lacks Processes and Destroyed,
	// and 2 Members, Kept, InUse, Doubts, Reached, Record, Behind, Complete, Entrusted, Gaps, DestroyedIn and Choices.
	catalogVersion = 4
)

// savedCatalog is the content of the file.
type savedCatalog struct {
	Version int
	wire.Catalog
	Reached   wire.Reached              `cbor:",omitzero"`
	Record    *wire.Signed              `cbor:",omitempty"`
	Entrusted map[cluster.VolumeID]bool `cbor:",omitempty"`
	savedCopies
}

// savedCopies is what a catalog says of each copy.
type savedCopies struct {
	Standings map[cluster.UnitID]*wire.Standing
	Kept      map[cluster.UnitID]wire.Kept     `cbor:",omitempty"`
	InUse     map[cluster.UnitID]int64         `cbor:",omitempty"`
	LostAt    map[cluster.UnitID]cluster.Epoch `cbor:",omitempty"`
	Doubts    map[cluster.UnitID]*wire.Doubts  `cbor:",omitempty"`
	// Behind has the epoch that last covered a copy, where that is not its standing's.
	Behind map[cluster.UnitID]cluster.Epoch `cbor:",omitempty"`
	// Complete has the strays, which have no standing, whose units were not Incomplete in that epoch.
	Complete map[cluster.UnitID]bool `cbor:",omitempty"`
}

func newSavedCopies() savedCopies {
	return savedCopies{
		Standings: map[cluster.UnitID]*wire.Standing{}, Kept: map[cluster.UnitID]wire.Kept{},
		InUse: map[cluster.UnitID]int64{}, LostAt: map[cluster.UnitID]cluster.Epoch{},
		Doubts: map[cluster.UnitID]*wire.Doubts{}, Behind: map[cluster.UnitID]cluster.Epoch{},
		Complete: map[cluster.UnitID]bool{},
	}
}

// replace takes what another list says of some units, or its silence about them.
func (c *savedCopies) replace(units []cluster.UnitID, from savedCopies) {
	replaceKeys(c.Standings, units, from.Standings)
	replaceKeys(c.Kept, units, from.Kept)
	replaceKeys(c.InUse, units, from.InUse)
	replaceKeys(c.LostAt, units, from.LostAt)
	replaceKeys(c.Doubts, units, from.Doubts)
	replaceKeys(c.Behind, units, from.Behind)
	replaceKeys(c.Complete, units, from.Complete)
}

func replaceKeys[K comparable, V any](in map[K]V, keys []K, from map[K]V) {
	for _, k := range keys {
		delete(in, k)
	}
	maps.Copy(in, from)
}

// catalogEdit is one record of the file. Its copies, Volumes, Entrusted and Done add to the earlier ones. The rest take their place.
type catalogEdit struct {
	savedCatalog
	// Of these units and volumes, nothing that earlier records say still holds.
	Units     []cluster.UnitID   `cbor:",omitempty"`
	Forgotten []cluster.VolumeID `cbor:",omitempty"`
	// SameNodes stands for the earlier Servers, Processes, Members and Groups.
	SameNodes bool `cbor:",omitempty"`
}

// parseCatalog returns nil for a file that is damaged.
func parseCatalog(file []byte) (*savedCatalog, error) {
	var saved savedCatalog
	records := catalogRecords(file)
	if records == nil {
		if !wire.UnmarshalFile(file, &saved) {
			return nil, nil
		}
		return &saved, checkCatalogVersion(saved.Version)
	}
	copies, volumes := newSavedCopies(), map[cluster.VolumeID]wire.Described{}
	entrusted := map[cluster.VolumeID]bool{}
	var done []cluster.Done
	for _, record := range records {
		var edit catalogEdit
		malformed := wire.Unmarshal(record, &edit)
		if err := cmp.Or(checkCatalogVersion(edit.Version), malformed); err != nil {
			return nil, err
		}
		if edit.SameNodes {
			edit.Servers, edit.Processes, edit.Members, edit.Groups = saved.Servers, saved.Processes, saved.Members, saved.Groups
		}
		copies.replace(edit.Units, edit.savedCopies)
		replaceKeys(entrusted, edit.Forgotten, edit.Entrusted)
		for _, id := range edit.Forgotten {
			delete(volumes, id)
		}
		for _, v := range edit.Volumes {
			volumes[v.ID] = v
		}
		saved, done = edit.savedCatalog, append(done, edit.Done...)
	}
	byID := func(a, b wire.Described) int { return cmp.Compare(a.ID, b.ID) }
	saved.Volumes = slices.SortedFunc(maps.Values(volumes), byID)
	saved.savedCopies, saved.Entrusted, saved.Done = copies, entrusted, cluster.LatestDone(done, nil)
	return &saved, nil
}

func checkCatalogVersion(version int) error {
	if version < 1 || version > catalogVersion {
		return errVersion(catalogFile, version)
	}
	return nil
}
