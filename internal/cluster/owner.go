package cluster

import (
	"net/netip"
	"slices"
	"strings"
)

// Tagged returns the identity of a client that names itself with a tag. certificate is
// its certificate's name, or empty. No name or address has a slash, so a tag passes for neither.
func Tagged(certificate, tag string) string { return certificate + "/" + tag }

// Principal returns the certificate's name in a tagged identity, and any other identity as it is.
func Principal(identity string) string {
	if certificate, _, _ := strings.Cut(identity, "/"); certificate != "" {
		return certificate
	}
	return identity
}

// TagOf returns an identity's tag, or "".
func TagOf(identity string) string {
	_, tag, _ := strings.Cut(identity, "/")
	return tag
}

// IsAddress reports whether an identity is that of a client with neither a certificate nor a tag.
func IsAddress(identity string) bool {
	_, err := netip.ParseAddr(identity)
	return err == nil
}

// Writer is a client that may write to a volume: one NBD connection, or one
// program behind `causeway attach`.
type Writer struct {
	// Identity is the client's certificate's name, or else its address, unless it is Tagged.
	Identity string
	// Token tells the writer from others of its identity. An attach keeps it across restarts.
	Token Nonce
	// Incarnation tells apart the writers that go on from one stored Token: those of a restarted
	// attach, or of two attaches with copies of one file. It is zero if the Token is never stored.
	Incarnation Nonce `cbor:",omitempty"`
	// Start stands for the name that a guest gave to this run of itself, if it gave one. It lasts through reconnections.
	Start Nonce `cbor:",omitempty"`
	// Session, from level 8, is the ID of a system's iSCSI session. That alone tells an owner's return from a second session of its
	// machine, whose logout must not free a volume that is still mounted. An NBD client has nothing like it.
	Session uint64 `cbor:",omitempty" json:",omitempty"`
	// Untagged marks a plain client with no tag. Every other program with its certificate or its address has its identity.
	Untagged bool `cbor:",omitempty"`
	// Generation stamps its writes. A restarted attach takes a new one.
	Generation Generation
	// Gateway is the one to ask whether the writer is alive, and Joined names
	// that gateway's process. An attach may have moved to another since.
	Gateway NodeID
	Joined  Epoch
	Attach  bool `cbor:",omitempty"`
	// Caller is what its gateway let it in by.
	Caller Caller `cbor:",omitzero"`
}

// Is reports whether two records are of one client, whatever its incarnation, generation and gateway.
func (w *Writer) Is(o Writer) bool { return w.Token == o.Token && w.Identity == o.Identity }

// Same reports whether two records are of one incarnation of a client, which alone numbers its writes.
func (w *Writer) Same(o Writer) bool { return w.Is(o) && w.Incarnation == o.Incarnation }

// MayReturnAs reports whether a new connection is taken for this writer's client, coming back.
// Without a tag, a return and another program's arrival send the same bytes, so no other connection is.
func (w *Writer) MayReturnAs(o Writer) bool {
	return w.Identity == o.Identity && w.Start == o.Start && (w.Token == o.Token || !w.Untagged && !o.Untagged)
}

// MayHaveMovedFrom reports whether nothing but its address tells this writer from a client of another identity.
func (w *Writer) MayHaveMovedFrom(identity string) bool {
	return w.Untagged && w.Identity != identity && IsAddress(w.Identity) && IsAddress(identity)
}

// Fence says which of a volume's writers may never write again. Of two fences of one volume, the
// one with the higher Horizon refuses every writer that the other does.
type Fence struct {
	// Horizon is the highest generation that is shut out, unless it is Spared.
	Horizon Generation
	// Spared lists, in order, the writers of a shared volume that are still connected.
	Spared []Generation `cbor:",omitempty"`
}

// Refuses reports whether the fence shuts a generation out.
func (f *Fence) Refuses(g Generation) bool {
	_, spared := slices.BinarySearch(f.Spared, g)
	return g <= f.Horizon && !spared
}
