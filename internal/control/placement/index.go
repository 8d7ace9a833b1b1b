package placement

import (
	"cmp"
	"maps"
	"slices"

	"causeway/internal/cluster"
)

type unitSet map[cluster.UnitID]*Unit

func (set unitSet) sorted() []*Unit {
	return slices.SortedFunc(maps.Values(set), func(a, b *Unit) int { return cmp.Compare(a.ID, b.ID) })
}

func (set unitSet) count(u *Unit, by int) {
	if by > 0 {
		set[u.ID] = u
	} else {
		delete(set, u.ID)
	}
}

// index answers questions about units without a walk over all of them.
type index struct {
	servers         []serverIndex // by NodeID
	degraded, moves unitSet
	// behind has the units with a stale copy, and so all of degraded.
	behind              unitSet
	incomplete          unitSet
	units, lost, paused int
	// further counts each volume's copies beyond two a unit. No count is zero.
	further map[cluster.VolumeID]int
	// accepted has the units for which a loss has ever been accepted.
	accepted unitSet
	deferred unitSet
}

type serverIndex struct {
	Load
	held unitSet
	// stale has those of them whose copy there is stale.
	stale unitSet
	// volumes counts them by volume. No count is zero.
	volumes map[cluster.VolumeID]int32
	// retained has the units whose Retained names the server.
	retained unitSet
	// dropped has the units whose Dropped does.
	dropped unitSet
	// deputyFor has the units whose Deputy it is.
	deputyFor unitSet
	// keeperFor has the units whose Closed names it.
	keeperFor unitSet
	// deferredFor has the units whose deferred drop names it as the deputy.
	deferredFor unitSet
	// partners counts the units shared with each other server. No count is zero.
	partners map[cluster.NodeID]int
}

func (x *index) server(id cluster.NodeID) serverIndex {
	if int(id) >= len(x.servers) {
		return serverIndex{}
	}
	return x.servers[id]
}

func (x *index) lastAccepted() (last cluster.Epoch) {
	for _, u := range x.accepted {
		last = max(last, u.Accepted)
	}
	return last
}

func (x *index) addNode() {
	x.servers = append(x.servers, serverIndex{held: unitSet{}, stale: unitSet{}, retained: unitSet{}, dropped: unitSet{}, deputyFor: unitSet{},
		keeperFor: unitSet{}, deferredFor: unitSet{}, volumes: map[cluster.VolumeID]int32{}, partners: map[cluster.NodeID]int{}})
}

// count enters a unit (by = 1) or withdraws it (by = -1). A unit is withdrawn
// before it changes and entered again after.
func (x *index) count(u *Unit, by int) {
	x.units += by
	if u.Accepted != 0 {
		x.accepted.count(u, by)
	}
	x.countDeferral(u, by)
	if u.Degraded {
		x.degraded.count(u, by)
	}
	if len(u.Further) > 0 {
		addCount(x.further, u.ID.Volume(), by*len(u.Further))
	}
	if !u.AllCurrent() {
		x.behind.count(u, by)
		for _, id := range u.StaleCopies() {
			x.servers[id].stale.count(u, by)
		}
	}
	if u.Target != 0 {
		x.moves.count(u, by)
	}
	if u.Paused {
		x.paused += by
	}
	if u.Lost {
		x.lost += by
	}
	if u.Incomplete {
		x.incomplete.count(u, by)
	}
	for _, id := range u.Retained() {
		x.servers[id].retained.count(u, by)
	}
	for _, id := range u.Dropped {
		x.servers[id].dropped.count(u, by)
	}
	if u.HasDeputy() {
		x.servers[u.Deputy.Server].deputyFor.count(u, by)
	}
	for _, log := range u.Closed {
		x.servers[log.Server].keeperFor.count(u, by)
	}
	x.servers[u.Primary].Primaries += by
	x.servers[u.Primary].Surplus += by * u.CopyCount()
	holders := holdersOf(&u.Unit)
	for _, id := range holders {
		sv := &x.servers[id]
		sv.Copies += by
		sv.Surplus -= by
		sv.Bytes += int64(by) * u.promised
		sv.held.count(u, by)
		addCount(sv.volumes, u.ID.Volume(), int32(by))
		for _, other := range holders {
			if other != id {
				addCount(sv.partners, other, by)
			}
		}
	}
}

// addCount keeps no count that is zero.
func addCount[K comparable, N int | int32](counts map[K]N, key K, by N) {
	if n := counts[key] + by; n != 0 {
		counts[key] = n
	} else {
		delete(counts, key)
	}
}

// promise brings the units of a volume that has grown, which are all in the index, up to date with its size.
func (x *index) promise(v *volume) {
	for i, u := range v.Records {
		if promised := v.Layout().Below(i, v.Size); promised != u.promised {
			x.count(u, -1)
			u.promised = promised
			x.count(u, 1)
		}
	}
}

// Holders lists the servers of the unit's copies, and its move's target.
func (u *Unit) Holders() []cluster.NodeID { return holdersOf(&u.Unit) }

func holdersOf(u *cluster.Unit) []cluster.NodeID {
	ids := append(make([]cluster.NodeID, 0, cluster.MaxCopies+1), u.Primary, u.Secondary)
	ids = append(ids, u.Further...)
	if u.Target != 0 {
		ids = append(ids, u.Target)
	}
	return ids
}
