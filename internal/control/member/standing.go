package member

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// Stand reports, for each of a server's records, whether it still stood in the log at some moment after the call. It asks
// every manager, and takes the word of the first majority. A record that it could not find out about does not stand.
//
// The server must ask for itself. It reports to every manager, so any of them finds out a process that was reverted with its memory.
func (m *Member) Stand(units []wire.UnitAt) []bool {
	question := wire.Marshal(wire.Stands{Cluster: m.joined.Cluster, Joined: m.joined.Epoch, Units: units})
	managers := m.View().Managers
	replies := make(chan wire.Stood, len(managers))
	for _, manager := range managers {
		peer := m.peer(manager.Name)
		call := peer.Call(wire.KindStands, question, buf.Buf{}, func(code wire.Code, header []byte, _ buf.Buf) {
			var a wire.Stood
			if code != wire.OK || wire.Unmarshal(header, &a) != nil || len(a.Stands) != len(units) {
				a = wire.Stood{}
			}
			replies <- a
		})
		defer peer.Cancel(call)
	}
	limit := time.NewTimer(timing.QuorumRead)
	defer limit.Stop()
	stands, byRoster := make([]bool, len(units)), map[uint64][]wire.Stood{}
	for range managers {
		var a wire.Stood
		select {
		case a = <-replies:
		case <-limit.C:
			return stands
		}
		agreeing := append(byRoster[a.Roster], a)
		byRoster[a.Roster] = agreeing
		if a.Voters == 0 || len(agreeing) <= a.Voters/2 {
			continue
		}
		copy(stands, a.Stands)
		for _, other := range agreeing {
			for i := range stands {
				stands[i] = stands[i] && other.Stands[i]
			}
		}
		break
	}
	return stands
}

// QuorumGap is the least time between a server's calls of one kind to all the managers.
func (m *Member) QuorumGap() time.Duration {
	return timing.QuorumGapPerNode * time.Duration(len(m.View().Nodes()))
}
