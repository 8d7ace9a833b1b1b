package member

import (
	"context"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// Exchange makes one round that is shared with no request, and is never given up until ctx ends. Once most managers have
// answered, it returns their answers.
func (m *Member) Exchange(ctx context.Context, q wire.Round) (answers []wire.RoundReply, ok bool) {
	q.Joined = m.joined.Epoch
	for !ok && ctx.Err() == nil {
		answers, ok = m.exchangeWith(ctx, m.View(), &q)
	}
	return answers, ok
}

// exchangeWith gives up once the managers are no longer those of the view.
func (m *Member) exchangeWith(ctx context.Context, view *View, q *wire.Round) (answers []wire.RoundReply, ok bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	question, answered := q.Append(nil), make(chan wire.RoundReply, len(view.Managers))
	for _, manager := range view.Managers {
		go m.seekAnswer(ctx, manager.Name, question, len(q.Receipts), answered)
	}
	review := time.NewTicker(timing.Retry)
	defer review.Stop()
	for len(answers) <= len(view.Managers)/2 {
		select {
		case a := <-answered:
			answers = append(answers, a)
		case <-review.C:
			if !view.hasVotersOf(m.View()) {
				return nil, false
			}
		case <-ctx.Done():
			return nil, false
		}
	}
	return answers, true
}

// seekAnswer asks one manager until it answers or ctx ends. One that refuses may only be behind the log.
func (m *Member) seekAnswer(ctx context.Context, manager string, question []byte, receipts int, answered chan<- wire.RoundReply) {
	peer, ended := m.peer(manager), make(chan bool, 1)
	for pause := timing.Tick; ; pause = min(2*pause, timing.Retry) {
		var a wire.RoundReply
		call := peer.Call(wire.KindRound, question, buf.Buf{}, func(code wire.Code, header []byte, _ buf.Buf) {
			ended <- code == wire.OK && a.Parse(header, receipts) == wire.OK
		})
		select {
		case <-ctx.Done():
			peer.Cancel(call)
			return
		case good := <-ended:
			if good {
				answered <- a
				return
			}
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}
