package gateway

import "errors"

var errRetired = errors.New("this gateway was removed, or another process has joined in its name: stop it, or give it a credential of its own")

// retire ends the part of a process that the log no longer counts. Nobody would ask it who has a volume open, and it would
// hear of no change. It does not exit, or a service manager would have it take the name back.
func (g *Gateway) retire() {
	if g.retired.Swap(true) {
		return
	}
	g.pipeline.log.Error(errRetired.Error())
	for _, e := range g.connections.allConnected() { // first, so that they reconnect elsewhere and get no errors
		e.session.HangUp()
	}
	g.stop()
}
