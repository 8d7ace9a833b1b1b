package member

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// Why a brief pause of the managers loses no receipt, though no request outwaits it.
//
// A manager has one round in flight, so later receipts would stay on the server until it resumes, and go with the server's power.
// So once the managers are found to be paused, a server also posts each receipt before it answers: it sends it to them all, and awaits no reply.
// The machine of a paused manager keeps that for it. Posts pile up there, so they are made only for a briefOutage.

// posts has the receipts that wait for the server's pace to allow the next.
type posts struct {
	until time.Time
	next  round
	timer *time.Timer
}

// beginPosts posts what the rounds have. Some managers may not have been sent even the present one.
func (r *Rounds) beginPosts(now time.Time) {
	r.posts.until = now.Add(briefOutage)
	for _, of := range r.unanswered() {
		for _, told := range of.entries {
			if told.Receipt != (wire.Receipt{}) {
				r.posts.next.add(told)
			}
		}
	}
	r.sendPost(now)
}

// post reports whether w must wait until the receipt has been sent.
func (r *Rounds) post(told wire.UnitReceipt, w Waiter) (waits bool) {
	p, now := &r.posts, time.Now()
	if told.Receipt == (wire.Receipt{}) || !now.Before(p.until) {
		return false
	}
	p.next.add(told)
	early := r.pace.early(now)
	if early <= 0 && len(p.next.waiting) == 0 {
		r.sendPost(now)
		return false
	}
	if p.next.waiting = append(p.next.waiting, waiting{waiter: w}); len(p.next.waiting) == 1 {
		p.timer.Reset(early)
	}
	return true
}

func (r *Rounds) postWhenDue() {
	r.mu.Lock()
	r.sendPost(time.Now())
	over := r.posts.next.letGo(nil)
	r.mu.Unlock()
	over.deliver()
}

// sendPost gives its calls up after a while, or a dead manager's would pile up here.
func (r *Rounds) sendPost(now time.Time) {
	m, next := r.member, &r.posts.next
	if len(next.entries) == 0 {
		return
	}
	view, question := m.View(), wire.Round{Joined: m.joined.Epoch, Receipts: next.entries}
	r.pace.note(now, view, m.cfg.Self.Role)
	header := question.Append(nil)
	for _, manager := range view.Managers {
		peer := m.peer(manager.Name)
		call := peer.Call(wire.KindRound, header, buf.Buf{}, nil)
		time.AfterFunc(timing.Retry, func() { peer.Cancel(call) })
	}
	next.entries, next.places = nil, nil
}
