package policy

import (
	"iter"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// VolumesOf returns the sorted names of the volumes that a verdict's fault can touch. If it is about a gateway, they are
// those with a client there. Otherwise they are those with a copy on one of its servers, the exports of archives with a shard there,
// and the clones of both. The caller must not change them.
func (b *Planner) VolumesOf(v placement.Standing) []string {
	if b.volumes.epoch != b.state.Epoch() {
		b.volumes = volumeCache{epoch: b.state.Epoch(), names: map[cluster.Epoch][]string{}}
	}
	if v.Kind == cluster.VerdictGateway || len(v.Servers) == 0 {
		return slices.Compact(slices.Sorted(slices.Values(b.volumesThrough(v.Gateways))))
	}
	if _, known := b.volumes.names[v.Epoch]; !known {
		b.volumes.names[v.Epoch] = b.state.WithClones(slices.Sorted(slices.Values(append(b.state.VolumesOn(v.Servers), b.state.ArchivesOn(v.Servers)...))))
	}
	return b.volumes.names[v.Epoch]
}

// volumeCache remembers, for one epoch, what takes a search of the log's state.
type volumeCache struct {
	epoch cluster.Epoch
	// names are those of the volumes that each verdict on servers touches.
	names map[cluster.Epoch][]string
	// written are those with a plain writer at each gateway. It is nil until it is needed.
	written map[cluster.NodeID][]string
}

// volumesThrough takes the plain writers from the log, and the other clients from each gateway's last report.
func (b *Planner) volumesThrough(gateways []cluster.NodeID) (names []string) {
	if b.volumes.written == nil {
		b.volumes.written = map[cluster.NodeID][]string{}
		for g, v := range b.plainWriters() {
			b.volumes.written[g] = append(b.volumes.written[g], v.Name)
		}
	}
	for _, g := range gateways {
		names = append(names, b.volumes.written[g]...)
		last, _ := b.matrix.Latest(g)
		if last == nil {
			continue
		}
		for _, u := range last.Status.Reachability.Users {
			if v := b.state.Volume(u.Volume); v != nil {
				names = append(names, v.Name)
			}
		}
	}
	return names
}

// plainWriters yields the gateway and the volume of each writer that is no attach, and whose gateway has not restarted.
func (b *Planner) plainWriters() iter.Seq2[cluster.NodeID, *cluster.Volume] {
	return func(yield func(cluster.NodeID, *cluster.Volume) bool) {
		for v := range b.state.EachVolume() {
			for _, w := range b.state.Writers(v.ID) {
				g := b.state.Node(w.Gateway)
				if g != nil && !w.Attach && g.Joined == w.Joined && !yield(g.ID, v) {
					return
				}
			}
		}
	}
}
