package owners

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// ClientRecord is one connection, or all the lost ones of a client. stored.go has its form in a snapshot.
type ClientRecord struct {
	// Writer's Token is zero if the client record stands for several connections. No one clean disconnect ends it then.
	cluster.Writer
	kind  clientKind
	state connectionState
	// Boot, if set, names a start of its host or a mount, which its cache does not outlast.
	Boot   cluster.Nonce
	Volume cluster.VolumeID
	// Guest marks an emulator, which may save its guest's cache and resume it on another connection.
	Guest bool
	// Initiator marks the session of an iSCSI initiator that has a tag.
	Initiator bool
	// Newest, from level 8, is the highest generation of the connections that the client record stands for. See forgetting.go.
	Newest cluster.Generation
	staleness
	sharing
	clientRecord5
}

// clientKind is what a client record stands for.
type clientKind uint8

const (
	// plainClient has a TCP connection, to a gateway or to an attach's port.
	plainClient clientKind = iota
	// socketWriter is the one writer of an attach's socket, on a shared volume.
	socketWriter
	// socketProcess is a process on an attach's socket, on a volume that is not shared.
	socketProcess
	// socketTag is the tag of a process on an attach's socket.
	socketTag
	// viewer is an iSCSI initiator that was given a write-protected disk.
	viewer
)

// connectionState is what the log has heard of a connection's end.
type connectionState uint8

const (
	// stillOpen means that it has heard of none.
	stillOpen connectionState = iota
	// lost means that the connection ended without a clean disconnect, or that nobody can be asked about it.
	lost
	// dropped is a viewer's session that is known to have ended with no logout.
	dropped
	// disconnected means that all of a guest's connections, or a tag's, ended with a clean disconnect.
	disconnected
	// departed means the same of a shared writer, a mount or a client with no tag. Level 6 forgot those, so a rule about them needs no guard.
	departed
)

// staleness says which data a client's cache has missed.
type staleness struct {
	// Outdated means that another has written to Volume since. Replaced says the same of a later volume of its name.
	Outdated bool             `cbor:",omitempty"`
	Replaced cluster.VolumeID `cbor:",omitempty"`
	// Renamed means that Volume lives on under another name. So the client record is outdated even on a new volume that nobody has written.
	Renamed bool `cbor:",omitempty"`
}

// sharing is a client's standing among the writers of a shared volume.
type sharing struct {
	// SharedWriter marks a client record of a shared volume.
	SharedWriter bool `cbor:"Sharer,omitempty"`
	// ByTag, from level 8, marks one whose client goes by its tag, under any certificate. See same_client.go.
	ByTag bool `cbor:",omitempty"`
	// Ousted means that a later connection of its client has written. Its own clean disconnect still ends it.
	Ousted bool `cbor:",omitempty"`
	// Placeless marks one that has returned to a full volume, and is not yet among its writers. See places.go.
	Placeless bool `cbor:",omitempty"`
	// Unclaimed marks one that cannot write until it has asked the log. Watches marks one that was not told of such siblings. See siblings.go.
	Unclaimed bool `cbor:",omitempty"`
	Watches   bool `cbor:",omitempty"`
}

// kindOf returns the kind of a registration's client, which on an attach's socket depends on the volume.
func kindOf(q *wire.Register, onSocket clientKind) clientKind {
	if q.Plain {
		return plainClient
	}
	return onSocket
}

func (v *ClientRecord) ended() bool { return v.state != stillOpen }

func (v *ClientRecord) disconnectedCleanly() bool {
	return v.state == disconnected || v.state == departed
}

// Departed reports whether a shared writer, a mount or a client with no tag has disconnected cleanly.
func (v *ClientRecord) Departed() bool { return v.state == departed }

// cleanEnd returns the state in which a clean disconnect leaves the client record.
func (v *ClientRecord) cleanEnd() connectionState {
	if v.outlastsCleanDisconnect6() {
		return disconnected
	}
	return departed
}

func (v *ClientRecord) OutdatedOn(id cluster.VolumeID) bool {
	return v.kind != socketWriter && (v.Volume == id && v.Outdated || v.Replaced == id || v.Renamed)
}

// before reports whether the client record is known to be from another start of its host, or another mount.
func (v *ClientRecord) before(boot cluster.Nonce) bool {
	return v.Boot != boot && v.Boot != 0 && boot != 0
}

// mayReturnAs reports whether a connection could be that of the client record's client. A guest returns as a guest, and with its start if it has one.
// Only a guest can return with a start that it did not have.
func (v *ClientRecord) mayReturnAs(w cluster.Writer, guest bool) bool {
	return v.Identity == w.Identity && (v.Start == w.Start || v.Start == 0 && v.Guest) && (guest || !v.Guest)
}

// returnsAs reports whether a writer is taken for the client record's client, so that its write is no news to that.
func (v *ClientRecord) returnsAs(w cluster.Writer, guest bool) bool {
	return v.mayReturnAs(w, guest) && !v.Untagged && !w.Untagged
}

func (v *ClientRecord) outdate(on cluster.VolumeID) {
	v.Covered = false // see clientRecord5
	if v.Volume == on {
		v.Outdated = true
	} else {
		v.Replaced = on
	}
}

// current reports whether nobody else has written under the volume's name since the client record began.
func (v *ClientRecord) current() bool { return !v.Outdated && v.Replaced == 0 }

// alike reports whether two client records to one volume shut out the same connections once they are outdated.
func (v *ClientRecord) alike(e ClientRecord) bool {
	sameName := v.Identity == e.Identity && v.Start == e.Start && v.Boot == e.Boot
	sameKind := v.kind == e.kind && v.Guest == e.Guest && v.Departed() == e.Departed()
	return sameName && sameKind && v.Volume == e.Volume && v.kind != socketWriter
}

// standsFor reports whether a client record that has written to a volume may take the place of another of its identity.
// It may not if that one may still return, and is outdated or has no tag. Only a guest takes a guest's place.
func (v *ClientRecord) standsFor(e ClientRecord, id cluster.VolumeID) bool {
	return (!e.OutdatedOn(id) && !e.Untagged || e.before(v.Boot)) && (v.Guest || !e.Guest)
}

// mayHaveAnyTag reports whether a guest may be one that an earlier release listed with no tag, since it came through an attach's socket.
func (v *ClientRecord) mayHaveAnyTag(w cluster.Writer, guest bool) bool {
	return v.Guest && guest && v.Identity == cluster.Principal(w.Identity) && v.Identity != w.Identity
}
