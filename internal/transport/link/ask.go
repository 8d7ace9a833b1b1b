package link

import (
	"bytes"
	"context"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Ask makes a call in CBOR and waits for its answer. The error is a wire.Code
// or ctx's. The answer is decoded whatever the code.
func Ask[Q, A any](ctx context.Context, p *Peer, kind wire.Kind, q Q) (A, error) {
	type reply struct {
		code   wire.Code
		header []byte
	}
	replied := make(chan reply, 1)
	id := p.Call(kind, wire.Marshal(q), buf.Buf{}, func(code wire.Code, header []byte, _ buf.Buf) {
		replied <- reply{code, bytes.Clone(header)}
	})
	var a A
	select {
	case <-ctx.Done():
		p.Cancel(id)
		return a, ctx.Err()
	case r := <-replied:
		err := wire.Unmarshal(r.header, &a)
		switch {
		case r.code != wire.OK:
			return a, r.code
		case err != nil:
			return a, wire.Invalid
		}
		return a, nil
	}
}

// Answer serves a kind of call that Ask makes, each in its own goroutine.
// f's context ends when the connection that brought the call does, or the Node.
func Answer[Q, A any](n *Node, kind wire.Kind, f func(ctx context.Context, from cluster.Identity, q Q) (A, wire.Code)) {
	answer(n, kind, func(r *Request, q Q) (A, wire.Code) { return f(r.in.ctx, r.From, q) })
}

// AnswerCaller is Answer for a call whose answer depends on the caller's certificate or address.
func AnswerCaller[Q, A any](n *Node, kind wire.Kind, f func(ctx context.Context, from cluster.Caller, q Q) (A, wire.Code)) {
	answer(n, kind, func(r *Request, q Q) (A, wire.Code) { return f(r.in.ctx, r.Caller(), q) })
}

func answer[Q, A any](n *Node, kind wire.Kind, f func(*Request, Q) (A, wire.Code)) {
	n.Handle(kind, func(r *Request) {
		go func() {
			var q Q
			if err := wire.Unmarshal(r.Header, &q); err != nil {
				r.Reply(wire.Invalid, nil, buf.Buf{})
				return
			}
			a, code := f(r, q)
			r.Reply(code, wire.Marshal(a), buf.Buf{})
		}()
	})
}
