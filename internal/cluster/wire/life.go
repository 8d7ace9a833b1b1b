package wire

import "causeway/internal/cluster"

// AskLife asks a gateway whether a writer's client is still there. The answer is a LifeSign.
type AskLife struct {
	Volume cluster.VolumeID
	Writer cluster.Writer
	// Prove is set if the writer will be fenced unless it is alive. Otherwise
	// all that matters is whether it has disconnected in order.
	Prove bool `cbor:",omitempty"`
	// Passive leaves the client alone. Alive then means only that the gateway has not seen its connection end.
	Passive bool `cbor:",omitempty"`
	// Ousted says that the log has fenced the writer for good. Its gateway then starts none of its later writes.
	Ousted bool `cbor:",omitempty"`
	// Process, from level 8, is the asker's Register.Process. If that is connected here too, it must ask before it writes here.
	Process cluster.Nonce `cbor:",omitempty"`
}

// LifeSign answers AskLife.
type LifeSign struct {
	Life Life
	// Writes, for a Passive question, counts the writes that a gateway's own client has sent. It is nil for any other.
	Writes *uint64 `cbor:",omitempty"`
	// Leftovers, for a Passive question, means that its client has gone, and may have left writes that are still to be carried out.
	Leftovers bool `cbor:",omitempty"`
	// Twinned means that the question's Process is connected to this writer.
	Twinned bool `cbor:",omitempty"`
}

// Life is what became of a writer. The numbers are part of the format.
type Life uint8

// The answers.
const (
	// Silent: nothing answered for the writer.
	Silent Life = 0
	// Alive: its client had a connection open after the question was asked.
	Alive Life = 1
	// Lost: its connection ended without a clean disconnect, or the log has already heard of its end.
	Lost Life = 2
	// Left: it disconnected in order, and its writes have ended. The log may not know yet.
	Left Life = 3
	// Unsure: ask again.
	Unsure Life = 4
	// Unopened: its handshake failed, so its client never had the export.
	Unopened Life = 5
)

// Question is an AskLife that a gateway passes on to an attach.
type Question struct {
	// ID is new for each question, so that no answer is older than its question.
	ID                 cluster.Nonce
	Token, Incarnation cluster.Nonce
	// Passive, from level 7, is as in AskLife.
	Passive bool `cbor:",omitempty"`
	// Process, from level 8, is too.
	Process cluster.Nonce `cbor:",omitempty"`
	// Life, Leftovers and Twinned are set when the question comes back, as in LifeSign.
	Twinned   bool `cbor:",omitempty"`
	Life      Life `cbor:",omitempty"`
	Leftovers bool `cbor:",omitempty"`
}
