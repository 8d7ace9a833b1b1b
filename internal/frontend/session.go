package frontend

import (
	"context"
	"time"
)

// Session is a backend's handle on one client's connection.
type Session interface {
	// HangUp ends the connection.
	HangUp()
	// Closed reports whether the client has closed the connection, even if
	// requests that it sent before that are still unread.
	Closed() bool
	// Probe finds out whether the client still has the connection open. With prove it is sure, but may
	// reset a closed connection before the client's last disconnect request has arrived. Without, it
	// never does that, but may take a closed connection for alive.
	Probe(ctx context.Context, prove bool) Life
	// Challenge makes the next write wait for proof that the client still has the connection
	// open. Any write that does not wait has been submitted by the time it returns.
	Challenge()
	// Answers reports whether the client's host has answered lately. It sends nothing, and proves nothing.
	Answers() bool
}

// SilentAfter is how long a client has to answer a probe.
const SilentAfter = 2 * time.Second

// Life is what a probe found.
type Life uint8

// The findings.
const (
	// Alive means that the client had the connection open after the probe began,
	// or else that nothing more from it will be submitted.
	Alive Life = iota
	// Ended means that the client has closed the connection, or said goodbye. Export.Close tells which.
	Ended
	// Silent means that nothing answered for SilentAfter.
	Silent
	// Unsure means that the probe was cut short, or that the protocol cannot ask yet.
	Unsure
	// Stalled means that the client reads no replies, so nothing can be sent to ask it. Its host answered
	// when TCP last asked for room, up to two minutes ago. It has no closed socket with writes still to
	// send: Linux resets one that is closed with replies unread, and drops them.
	Stalled
)
