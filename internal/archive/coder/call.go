package coder

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
)

var noBody buf.Buf

// outcome is a server's answer. Its body must be released.
type outcome struct {
	code   wire.Code
	header []byte
	body   buf.Buf
}

// call waits for as long as its server is heard from, since a budget may hold the answer back.
// The code is NoRoute if the server is gone, or has been silent for patience.
func call(ctx context.Context, s server, patience time.Duration, kind wire.Kind, header []byte, body buf.Buf) outcome {
	if s.gone() {
		return outcome{code: wire.NoRoute}
	}
	answered := make(chan outcome, 1)
	id := s.peer.Call(kind, header, body, func(code wire.Code, header []byte, body buf.Buf) {
		answered <- outcome{code, slices.Clone(header), body.Retain()}
	})
	look := time.NewTicker(patience / 2)
	defer look.Stop()
	for ctx.Err() == nil && s.peer.Silent() < patience {
		select {
		case o := <-answered:
			return o
		case <-look.C:
		case <-ctx.Done():
		}
	}
	if !s.peer.Cancel(id) {
		return <-answered
	}
	return outcome{code: wire.NoRoute}
}
