package admin

import (
	"causeway/internal/cluster"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

func shardBytesOn(e manager.Evidence, n *placement.Node) int64 {
	if report, _ := e.Matrix.Latest(n.ID); report != nil && report.Status.Shards != nil {
		return report.Status.Shards.Bytes
	}
	return 0
}

func archivedInTrash(state *placement.State) (bytes int64) {
	for _, a := range state.Archives() {
		if state.ArchiveInTrash(a) {
			for _, set := range state.SetsOf(a.ID) {
				bytes += set.Stored
			}
		}
	}
	return bytes
}

// judgeRacksForShards follows judgeRacks. A rack's loss fits only if its shards could be built in the others too.
func (s *Service) judgeRacksForShards(c *Capacity) {
	var all manager.Archives
	shards, copies := map[string]int64{}, map[string]int64{}
	servers, widest := map[string][]cluster.NodeID{}, cluster.Code(0)
	s.manager.Inspect(func(e manager.Evidence) {
		if len(e.State.ShardSets()) == 0 {
			return
		}
		all = s.manager.Archives(e)
		for _, n := range e.State.Nodes() {
			if n.Role == cluster.Server && !n.Removed {
				servers[n.Rack], shards[n.Rack] = append(servers[n.Rack], n.ID), shards[n.Rack]+shardBytesOn(e, n)
				copies[n.Rack] += spaceOf(e, n).Used - shardBytesOn(e, n)
			}
		}
	})
	for _, a := range all.List {
		widest = max(widest, a.Code)
	}
	for i := range c.Racks {
		r := &c.Racks[i]
		if shards[r.Name] == 0 {
			continue
		}
		r.TooFewRacks = r.TooFewRacks || !all.CanDoWithout(widest, servers[r.Name])
		if !r.TooFewRacks {
			r.Short = max(r.Short, shards[r.Name]+copies[r.Name]-(c.Spare-r.Spare))
		}
		r.LossFits = r.LossFits && !r.TooFewRacks && r.Short == 0
		c.RackLossFits = c.RackLossFits && r.LossFits
	}
}

// archivedBytes returns what the shards of a volume's archives take.
func archivedBytes(state *placement.State, id cluster.VolumeID) (bytes int64) {
	v := state.Volume(id)
	for i := 0; v != nil && i < len(v.Archives); i++ {
		for _, set := range state.SetsOf(v.Archives[i].ID) {
			bytes += set.Stored
		}
	}
	return bytes
}
