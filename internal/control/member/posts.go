package member

import (
	"slices"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// Why a brief pause of the managers loses no receipt, though no request outwaits it.
//
// A manager has one round in flight, so later receipts would stay on the server until it resumes, and go with the server's power.
// So the receipt of each tell that an outage holds is also posted: sent to all the managers at once. The tell ends when most have
// answered that, or their kernels have acknowledged it and so keep it for them. A manager that has just started would throw it
// away, so a kernel's word counts only for a process that has shown that it takes receipts.

const (
	// postEvery is the least time between posts while any is under way.
	postEvery = time.Millisecond
	// They are also no more than postsPerTrip, or they would fill the ports of managers that are late because those are full.
	postsPerTrip = 2
	// The kernel signals no acknowledgement, so a post is looked after each lookAtNewPost at first, and then each postEvery.
	// A backlog of writes is worked off a window at a time, and each window waits for its post.
	lookAtNewPost = postEvery / 4
	// maxPosts may be under way. They span the longest that a manager's kernel holds an acknowledgement back.
	maxPosts = 16
)

// posts are a server's.
type posts struct {
	// next gathers, and is nil while it would be empty.
	next     *post
	underWay []*post
	// timer is set while there are any.
	timer *time.Timer
	// ready has each manager's process that is known to take receipts.
	ready map[string]string
}

// post is some receipts, and their way to the managers.
type post struct {
	receipts round
	sentAt   time.Time
	// lacking is how many more of the parcels must arrive.
	parcels []*parcel
	lacking int
	arrived bool
}

// parcel is a post's call to one manager.
type parcel struct {
	manager  string
	delivery link.Delivery
	taken    atomic.Bool
}

// post returns the one that will carry a receipt.
func (r *Rounds) post(told wire.UnitReceipt) *post {
	p := &r.posts
	if p.next == nil {
		if p.next = new(post); len(p.underWay) == 0 {
			p.timer.Reset(0)
		}
	}
	p.next.receipts.add(told)
	return p.next
}

func (r *Rounds) tendPosts() {
	r.mu.Lock()
	p, now := &r.posts, time.Now()
	if !r.outage.mayHold() {
		p.next, p.underWay = nil, nil
	}
	var over endings
	if r.noteArrivals(now) {
		over = r.letGo()
	}
	if p.next != nil && len(p.underWay) < maxPosts && r.pace.early(now) <= 0 && !p.sentWithin(max(postEvery, r.trips.usual/postsPerTrip), now) {
		r.sendPost(p.next, now)
		p.next, p.underWay = nil, append(p.underWay, p.next)
	}
	if p.sentWithin(postEvery, now) {
		p.timer.Reset(lookAtNewPost)
	} else if p.next != nil || len(p.underWay) > 0 {
		p.timer.Reset(postEvery)
	}
	r.mu.Unlock()
	over.deliver()
}

// sentWithin reports whether a post that is under way was sent so lately.
func (p *posts) sentWithin(span time.Duration, now time.Time) bool {
	return len(p.underWay) > 0 && now.Sub(p.underWay[len(p.underWay)-1].sentAt) < span
}

// noteArrivals also forgets the posts that no tell can still wait for.
func (r *Rounds) noteArrivals(now time.Time) (some bool) {
	r.posts.underWay = slices.DeleteFunc(r.posts.underWay, func(p *post) bool {
		before := len(p.parcels)
		p.parcels = slices.DeleteFunc(p.parcels, r.hasArrived)
		p.lacking -= before - len(p.parcels)
		p.arrived = p.lacking <= 0
		some = some || p.arrived
		return p.arrived || now.Sub(p.sentAt) >= onlyCopysOutage
	})
	return some
}

func (r *Rounds) hasArrived(p *parcel) bool {
	ready := r.posts.ready[p.manager]
	return p.taken.Load() || ready != "" && p.delivery.KeptFor() == ready
}

// sendPost gives its calls up after a while, or a dead manager's would pile up here.
func (r *Rounds) sendPost(p *post, now time.Time) {
	m, view := r.member, r.member.View()
	r.pace.note(now, view, m.cfg.Self.Role)
	p.receipts.encode(m.joined.Epoch)
	p.sentAt, p.lacking = now, view.majority()
	for _, manager := range view.Managers {
		peer, sent := m.peer(manager.Name), &parcel{manager: manager.Name}
		call := peer.Call(wire.KindRound, p.receipts.question, buf.Buf{}, func(code wire.Code, _ []byte, _ buf.Buf) {
			sent.taken.Store(code == wire.OK)
		})
		sent.delivery, p.parcels = peer.Follow(call), append(p.parcels, sent)
		time.AfterFunc(timing.Retry, func() { peer.Cancel(call) })
	}
}

// findReadyManagers sends an empty round to each manager that has newly started. It refuses that until it has its state.
func (r *Rounds) findReadyManagers() {
	m, view := r.member, r.member.View()
	if m.cfg.Self.Role != cluster.Server {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, manager := range view.Managers {
		peer := m.peer(manager.Name)
		process := peer.Process() // if a later one answers, this one has ended
		if process == r.posts.ready[manager.Name] {
			continue
		}
		question := wire.Round{Joined: m.joined.Epoch}
		call := peer.Call(wire.KindRound, question.Append(nil), buf.Buf{}, func(code wire.Code, _ []byte, _ buf.Buf) {
			r.mu.Lock()
			defer r.mu.Unlock()
			if code == wire.OK {
				r.posts.ready[manager.Name] = process
			}
		})
		time.AfterFunc(timing.Retry, func() { peer.Cancel(call) })
	}
}
