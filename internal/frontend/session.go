package frontend

import (
	"context"
	"time"
)

// Session is a backend's handle on one client's connection.
type Session interface {
	// HangUp ends the connection.
	HangUp()
	// AfterEnd calls f once nothing more can be sent. After a clean disconnect, that may be long after the export was closed.
	AfterEnd(f func())
	// Closed reports whether the client has closed the connection, even if
	// requests that it sent before that are still unread.
	Closed() bool
	// Probe finds out whether the client still has the connection open. With prove it is sure, the first few times
	// that it is asked between two replies, but may reset a closed connection before the client's last disconnect request
	// has arrived. Otherwise it may take a closed connection for alive, so no write may be let through on its word.
	Probe(ctx context.Context, prove bool) Life
	// Prove is a Probe on behalf of a write that waits. No other probe can use up its means.
	// It waits for as long as ctx lasts, and returns Alive, Ended or Unsure.
	Prove(ctx context.Context) Life
	// Answers reports whether the client's host has answered lately. It sends nothing, and proves nothing.
	Answers() bool
	// HeldUp returns how long the connection itself has now kept a request waiting: for memory, or for the client or its network to move bytes.
	HeldUp() time.Duration
}

// Movable is a Session whose client reconnects by itself, and follows a Redirect.
type Movable interface {
	// SendAway ends the connection, and asks the client to connect again at once. It does not block.
	SendAway()
}

// SilentAfter is how long a client has to answer a probe.
const SilentAfter = 2 * time.Second

// Life is what a probe found.
type Life uint8

// The findings.
const (
	// Alive means that the client's TCP answered after the probe began.
	Alive Life = iota
	// Ended means that the client has closed the connection, or disconnected cleanly. Export.Close tells which.
	Ended
	// Silent means that nothing answered for SilentAfter.
	Silent
	// Unsure means that the probe was cut short, or that the protocol cannot ask yet.
	Unsure
	// Stalled means that the client reads no replies, so nothing can be sent to ask it. Its host has answered
	// a keepalive. It has no closed socket with writes still to
	// send: Linux resets one that is closed with replies unread, and drops them.
	Stalled
)
