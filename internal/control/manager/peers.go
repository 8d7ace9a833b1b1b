package manager

import (
	"context"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/consensus"
	"causeway/internal/transport/link"
)

// Peer is one manager as another sees it.
type Peer struct {
	consensus.Member
	// Status is the manager's own, or nil if it did not answer.
	Status *consensus.Status
}

// peerWait is how long Peers and Release wait for a silent manager.
const peerWait = 500 * time.Millisecond

// Peers asks every manager, this one too, for its status. It needs no leader.
func (m *Manager) Peers(ctx context.Context) []Peer {
	members, replies := m.askAll(ctx, peerCall{})
	peers := make([]Peer, len(members))
	for i, member := range members {
		peers[i].Member = member
		if replies[i] != nil {
			peers[i].Status = &replies[i].Status
		}
	}
	return peers
}

// Listed returns the managers in this one's settings.
func (m *Manager) Listed() []cluster.Address { return m.cfg.Managers }

// askAll returns the members and their replies, nil where there was none.
func (m *Manager) askAll(ctx context.Context, q peerCall) ([]consensus.Member, []*peerReply) {
	ctx, cancel := context.WithTimeout(ctx, peerWait)
	defer cancel()
	members := m.log.Status().Members
	if len(members) == 0 {
		for _, a := range m.cfg.Managers {
			members = append(members, consensus.Member{Address: a})
		}
	}
	replies := make([]*peerReply, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		if q.Judge != nil && member.Name != m.cfg.Self.Name && m.cfg.Link.Peer(member.Name, link.Main).Silent() >= peerWait {
			continue // or every question would wait for a dead manager
		}
		asking.Go(func() {
			if reply, err := m.askManager(ctx, member.Name, q); err == nil {
				replies[i] = &reply
			}
		})
	}
	asking.Wait()
	return members, replies
}

// peerCall asks a manager for its status, and perhaps first to end its wait.
// With FloorsFrom it also asks for the floors that it has and the log may lack, from that unit on.
type peerCall struct {
	Release    bool
	FloorsFrom cluster.UnitID `cbor:",omitempty"`
	// Recall asks for the outcome of a release, and Keep gives one.
	Recall cluster.Nonce   `cbor:",omitempty"`
	Keep   *releaseOutcome `cbor:",omitempty"`
	// Judge, from level 9, asks whether a credential is revoked.
	Judge *cluster.Credential `cbor:",omitempty"`
}

type peerReply struct {
	Status consensus.Status
	Error  string
	Floors *savedFloors `cbor:",omitempty"`
	// Recalled is nil if the manager knows of no such release.
	Recalled *releaseOutcome `cbor:",omitempty"`
	// Revokes answers Judge.
	Revokes bool `cbor:",omitempty"`
}

func (m *Manager) askManager(ctx context.Context, name string, q peerCall) (peerReply, error) {
	if name == m.cfg.Self.Name {
		reply, _ := m.answerPeer(ctx, m.cfg.Self.Identity, q)
		return reply, nil
	}
	return link.Ask[peerCall, peerReply](ctx, m.cfg.Link.Peer(name, link.Main), wire.KindPeer, q)
}

func (m *Manager) answerPeer(ctx context.Context, _ cluster.Identity, q peerCall) (reply peerReply, _ wire.Code) {
	if q.Release {
		if err := m.log.Release(ctx); err != nil {
			reply.Error = err.Error()
		} else {
			m.excuseSilent()
		}
	}
	if q.FloorsFrom != 0 {
		reply.Floors = m.floorsFrom(q.FloorsFrom)
	}
	if q.Keep != nil {
		m.keepRelease(ctx, *q.Keep)
	}
	reply.Revokes = q.Judge != nil && m.Revokes(*q.Judge)
	reply.Status, reply.Recalled = m.Status(), m.releases.find(q.Recall)
	return reply, wire.OK
}
