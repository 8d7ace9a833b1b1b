package link

import "time"

// NotePause stands in for a late timer, which virtual time never has.
func (n *Node) NotePause(late time.Duration) { n.pauses.note(n.now(), late) }
