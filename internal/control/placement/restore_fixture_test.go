package placement

import (
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// disks is what servers would send to a restore, by their names.
type disks map[string]*Inventory

// disks returns the servers' disks as they would be now, had each heard everything and no unit been written.
func (f *fixture) disks() disks {
	all := disks{}
	for _, n := range f.servers() {
		delta, _ := f.Delta(n.ID, 0)
		catalog := &wire.Catalog{Epoch: f.Epoch(), Destroyed: delta.Destroyed, Done: delta.Done, Vacated: delta.Vacated, Gaps: delta.Gaps, Revoked: f.Revoked(),
			DestroyedIn: delta.DestroyedIn, Groups: *delta.Groups}
		for _, other := range f.servers() {
			catalog.Servers, catalog.Processes = append(catalog.Servers, other.Name), append(catalog.Processes, wire.ProcessOf(&other.Node))
		}
		for _, other := range f.Nodes() {
			if !other.Removed {
				catalog.Members = append(catalog.Members, wire.MemberOf(&other.Node))
			}
		}
		for _, d := range delta.Described {
			catalog.Volumes = append(catalog.Volumes, wire.Described{Description: d, At: f.Epoch()})
		}
		in := &Inventory{From: n.Identity, Inventory: wire.Inventory{Catalog: catalog,
			Join: wire.Join{Cluster: f.Cluster(), Rack: n.Rack, Seen: f.Epoch(), Earlier: f.boots[n.Name]}}}
		for _, u := range delta.Units {
			standing := &wire.Standing{Epoch: u.Epoch, Accepted: u.Accepted, Floor: u.Floor, Current: u.Current(n.ID), Quarantined: slices.Contains(u.Retained(), n.ID)}
			h := wire.Holding{Unit: u.ID, Empty: true, Standing: standing, Doubts: wire.DoubtsOf(&u, f.Name)}
			if f.Level() >= wire.NamedCurrentLevel {
				h.Doubts = h.Doubts.WithCurrent(&u, n.ID, f.Name)
			}
			if standing.Quarantined {
				h.Kept = wire.KeptOn(&u, n.ID)
			}
			if u.Holds(n.ID) {
				in.Holdings = append(in.Holdings, h)
			}
		}
		all[n.Name] = in
	}
	return all
}

// write gives a server's copy of a unit data up to a head.
func (d disks) write(server string, id cluster.UnitID, head cluster.Head) {
	in := d[server]
	at := slices.IndexFunc(in.Holdings, func(h wire.Holding) bool { return h.Unit == id })
	if at < 0 {
		at, in.Holdings = len(in.Holdings), append(in.Holdings, wire.Holding{Unit: id})
	}
	h := &in.Holdings[at]
	h.Head, h.Empty, h.Chunks, h.End = head, false, 1, cluster.BlockSize
}

// beginRestore replaces the state with a backup's, and returns the command that finishes with some disks.
func (f *fixture) beginRestore(backup []byte, d disks, gone ...string) Command {
	f.t.Helper()
	return f.finish(f.hear(backup, d, gone...))
}

// finish returns the command that a leader would propose.
func (f *fixture) finish(q RestoreRequest) Command {
	plan, err := PlanRestore(f.Snapshot(), q)
	if err != nil {
		return Command{Refusal: err.Error()}
	}
	return Command{Restored: plan}
}

// hear replaces the state with a backup's, and starts the servers that are not gone on some disks.
func (f *fixture) hear(backup []byte, d disks, gone ...string) RestoreRequest {
	f.t.Helper()
	if err := f.Restore(backup); err != nil {
		f.t.Fatal(err)
	}
	f.BeginRestore()
	f.do(Command{}) // starts the clock
	r := RestoreRequest{Gone: gone}
	for name, in := range d {
		if !slices.Contains(gone, name) || in.Join.Cluster == 0 {
			r.Servers = append(r.Servers, *in)
		}
	}
	slices.SortFunc(r.Servers, func(a, b Inventory) int { return strings.Compare(a.From.Name, b.From.Name) })
	for i := range r.Servers {
		in := &r.Servers[i]
		f.nonce++
		in.Join.Boot, f.boots[in.From.Name] = f.nonce, append(slices.Clone(in.Join.Earlier), f.nonce)
	}
	return r
}

// restore goes through a whole restore, and returns its decision.
func (f *fixture) restore(backup []byte, d disks, gone ...string) *Decision {
	f.t.Helper()
	decisions := f.must(f.beginRestore(backup, d, gone...)).Decisions
	if err := f.Check(); err != nil {
		f.t.Fatal(err)
	}
	return decisions[len(decisions)-1]
}
