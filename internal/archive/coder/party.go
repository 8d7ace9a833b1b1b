package coder

import (
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// A frame of film is several chunks of one row, and decoding any of them needs the others. So the fetches of one range of a set
// that run at the same time are a party, which asks each shard once. A frame then costs at most a row, however many of its shards
// are late. A shard never changes, so an answer is as good for one fetch as for another.
//
// A read that its servers must judge has a party of its own, since an earlier call may have missed a change of access.

// leastShared spares small reads the look-up. They are seldom of the same range.
const leastShared = 64 << 10

type partyKey struct {
	set            *cluster.ShardSet
	offset, length int64
}

// party has its fetches' calls. It keeps a sound answer until the last fetch has ended.
type party struct {
	// fetches is guarded by the Coder's mu.
	fetches int

	mu    sync.Mutex
	calls [cluster.MaxShards]*shardCall
}

// shardCall is one read of a shard. Its party's mu guards waiters, answered and answer.
type shardCall struct {
	peer   *link.Peer
	id     link.CallID
	sentAt time.Time

	waiters  []*fetch
	answered bool
	answer   reply
}

// joinParty needs f.mu. An answer that is passed on stays sealed, so it is of no use to others.
func (f *fetch) joinParty() {
	f.party = &f.alone
	if f.onward == (link.Onward{}) && f.q.Judged == (wire.Judged{}) && f.length >= leastShared {
		key := partyKey{f.set, f.offset, f.length}
		if f.parties[key] == nil {
			f.parties[key] = new(party)
		}
		f.party = f.parties[key]
	}
	f.party.fetches++
}

// await has a fetch get a shard's answer. If nobody has asked for that, isNew is set, and the fetch must send the call.
func (p *party) await(f *fetch, shard int, peer *link.Peer) (c *shardCall, isNew bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if isNew = p.calls[shard] == nil; isNew {
		p.calls[shard] = &shardCall{peer: peer, sentAt: time.Now()}
	}
	if c = p.calls[shard]; c.answered {
		f.replies <- c.answer.retained()
	} else {
		c.waiters = append(c.waiters, f)
	}
	return c, isNew
}

func (r reply) retained() reply {
	r.data = r.data.Retain()
	return r
}

// take gives a call's answer to those who wait. It never blocks, since a fetch awaits one answer of each shard at a time.
func (p *party) take(c *shardCall, r reply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, f := range c.waiters {
		f.replies <- r.retained()
	}
	c.waiters = nil
	switch {
	case p.calls[r.shard] != c:
		r.data.Release()
	case r.sound():
		c.answered, c.answer = true, r
	default:
		p.calls[r.shard] = nil
		r.data.Release()
	}
}

// progress reports whether a shard has been asked. waited is zero only if that has answered, or has not been asked.
func (p *party) progress(shard int, now time.Time) (asked bool, waited time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.calls[shard]
	if c != nil && !c.answered {
		waited = max(now.Sub(c.sentAt), 1)
	}
	return c != nil, waited
}

// leave gives up the calls that only this fetch waits for. No answer comes to it afterwards.
func (p *party) leave(f *fetch) {
	var unwanted []*shardCall
	p.mu.Lock()
	for shard, c := range p.calls {
		if c == nil || c.answered {
			continue
		}
		if c.waiters = slices.DeleteFunc(c.waiters, func(w *fetch) bool { return w == f }); len(c.waiters) == 0 {
			unwanted, p.calls[shard] = append(unwanted, c), nil
		}
	}
	p.mu.Unlock()
	for _, c := range unwanted {
		c.peer.Cancel(c.id)
	}
}

// end runs once every fetch has left, so that only answers remain.
func (p *party) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.calls {
		if c != nil {
			c.answer.data.Release()
		}
	}
}
