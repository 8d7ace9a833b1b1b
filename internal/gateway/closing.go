package gateway

import (
	"time"
)

// A client that closes one of its connections may repeat that one's writes on another, and go on to newer ones. So a write
// is started only while its connection is still open, which numbers it before those, or if a clean disconnect follows it.
// A close shows before the front end has read that far. The write then waits to learn how the connection ended.

// isClosing reports whether one of several connections has closed, and may have no clean disconnect. The caller holds w.mu.
func (w *Writer) isClosing(e *export) bool {
	return w.multiConn && !e.parting.Load() && e.session.Closed()
}

// unlessClosing is the same rule for a write that has waited for a limit since it was started. It calls submit with w.mu held,
// once the connection is open, has a clean disconnect, or has been given up, which fails the write.
func (w *Writer) unlessClosing(e *export, submit func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.isClosing(e) && !e.ended.Load() {
		w.mu.Unlock()
		time.Sleep(reviewEvery)
		w.mu.Lock()
	}
	submit()
}

// holdBack keeps a write of such a connection. The caller holds its writer's mu.
func (e *export) holdBack(next waiter) {
	next.job.left.Add(1)
	e.closing = append(e.closing, next)
}

// settleClosing starts or fails those writes, once their connection is known to have a clean disconnect, or has been given up.
func (w *Writer) settleClosing(e *export) {
	w.mu.Lock()
	held := e.closing
	e.closing = nil
	w.mu.Unlock()
	for _, next := range held {
		w.submit(next)
	}
}
