package frontend

import "causeway/internal/base/spent"

// Traced is a Reply that knows when it has been written to the client's socket.
type Traced interface {
	// EndOnceSent may be called once, before the request is finished.
	EndOnceSent(*spent.Trace)
}
