package wire

import "causeway/internal/cluster"

// A gateway makes these calls to the leader for its writers. Each is safe to
// repeat. control/owners has the rules. The code is NotFound if the volume is gone.

// Register asks to let a client write. It makes nobody the owner.
type Register struct {
	Volume cluster.VolumeID
	// Name, if set, is the name that the client asked for. A volume that has another by now counts as gone.
	Name string `cbor:",omitempty"`
	// Writer needs only its Identity, Token, Incarnation, Start, Untagged and Attach.
	Writer cluster.Writer
	// Shared is what the gateway takes the volume for. If it is wrong, the volume counts as gone.
	Shared bool `cbor:",omitempty"`
	// Plain means that nothing but its identity will tell this client when it reconnects, so the log must
	// remember it. Boot, if set, names a start of its host or a mount, which its cache does not outlast.
	Plain bool          `cbor:",omitempty"`
	Boot  cluster.Nonce `cbor:",omitempty"`
	// Guest means that it opened with /own, as a virtual machine does. It may be saved or frozen with its cache.
	Guest bool `cbor:",omitempty"`
	// Reinstates means that its client takes the handshake for the end of the connections that it has given up, as in iSCSI.
	Reinstates bool `cbor:",omitempty"`
	// Since is the generation that the writer had under this Token, before a fence or a restart of its attach.
	Since cluster.Generation `cbor:",omitempty"`
	// Rival is the Token of a client of the same attach that has written, and is still there. While that is the owner, this one is refused.
	Rival cluster.Nonce `cbor:",omitempty"`
	// Fence lists writers of the same client that showed no life, or that this one continues.
	Fence []cluster.Generation `cbor:",omitempty"`
	// From level 8 a shared volume's socket lists the Processes that are connected to it, or whose writes may still land.
	// Listing is higher for each later list. Process, if set, is the one that is connecting, or about to write.
	Processes []cluster.Nonce `cbor:",omitempty" json:",omitempty"`
	Listing   uint64          `cbor:",omitempty" json:",omitempty"`
	Process   cluster.Nonce   `cbor:",omitempty" json:",omitempty"`
	// Peeks, from level 9, asks only whether Process is still Twinned. No write waits, so nobody is fenced for silence. The log never has it.
	Peeks bool `cbor:",omitempty" json:",omitempty"`
	// Lists, if set, asks for no generation, and only has a cache remembered. With ListTag the Token is that of the tag's process.
	Lists Listing `cbor:",omitempty"`
	// Reads goes with ListSnapshotReader.
	Reads NamedSnapshot `cbor:",omitzero"`
	// File goes with ListProcesses.
	File TokenFile `cbor:",omitzero" json:",omitzero"`
	Register5
}

// EndsSiblings reports whether this is a handshake after which no write that its client gave up may land on another shared writer's.
func (q *Register) EndsSiblings() bool { return q.Reinstates && q.Shared && q.Since == 0 }

// Registered answers Register.
type Registered struct {
	// Pass is for an attach. Unless the volume is shared, it lets that write nothing.
	Pass *Pass `cbor:",omitempty"`
	// Generation is zero if the client may not write. Refusal then says why.
	Generation cluster.Generation
	Refusal    Refusal `cbor:",omitempty"`
	// Fence goes with each of the writer's requests, as IO.Fence.
	Fence cluster.Generation
	// Owner is the owner's identity, if the volume has one.
	Owner string `cbor:",omitempty"`
	// Resumes, from level 8, means that this writer reinstates the owner's own session. It then claims the volume as it opens, so that
	// its clean disconnect frees the volume even if it never writes. See cluster.Writer.Session.
	Resumes bool `cbor:",omitempty" json:",omitempty"`
	// Listed means that the log has acted on Register.Lists. It does not until the upgrade has been finished.
	Listed bool `cbor:",omitempty"`
	// Moves, from level 9, answers ListProcesses. The process has used another socket, so its token here now stands for that cache too.
	Moves bool `cbor:",omitempty" json:",omitempty"`
	// Neighbours does too. It has some processes of the host's other sockets, which may never be used again.
	Neighbours []HostProcess `cbor:",omitempty" json:",omitempty"`
	// MovedFrom, from level 9, comes with Retaken. It is the identity of an earlier reader that this one may be.
	MovedFrom string `cbor:",omitempty" json:",omitempty"`
	// OwnerToken is the owner's, if that and this writer are processes of one identity.
	OwnerToken cluster.Nonce `cbor:",omitempty"`
	// OwnerProcess, from level 9, goes with it if a socket has listed that token.
	OwnerProcess *HostProcess `cbor:",omitempty" json:",omitempty"`
	// MayReturn comes with Outdated. It means that this plain writer's client would be let in on a new connection, and rightly so.
	MayReturn bool `cbor:",omitempty"`
	// Follows means that the first write to a shared volume replaces earlier connections, and so needs an Own.
	Follows bool `cbor:",omitempty"`
	// Earlier lists the writers to ask for a sign of life: the owner's, those of the same identity, or those that the answer or a first write depends on.
	// If any has ended, or the refusal is Interrupted, register again with those in Fence.
	Earlier []cluster.Writer `cbor:",omitempty"`
	// Beside lists up to MaxBeside earlier connections of the same client that may still write to the shared volume.
	// This one's first write may be one that its client has given up for one of those. A gateway takes out those that have ended.
	Beside []Sibling `cbor:",omitempty"`
	// Overtaken, from level 7, goes with the renewal of an attach's socket on a shared volume. Another writer
	// of its identity has opened since its last generation, and may have written.
	Overtaken bool `cbor:",omitempty" json:",omitempty"`
	// Twinned, from level 8, means that Register.Process is connected to another socket too. The gateway sets it.
	Twinned bool `cbor:",omitempty" json:",omitempty"`
	// BesideFenced means that the log has fenced another such connection, and has not heard of its end.
	// Unfenced then lists, in order, the units that may still serve that one. With EndsSiblings it does so for those that have ended too.
	BesideFenced bool             `cbor:",omitempty"`
	Unfenced     []cluster.UnitID `cbor:",omitempty"`
}

// Sibling is an earlier connection of a writer's client.
type Sibling struct {
	Writer cluster.Writer
	// Writes is its LifeSign's as the later one opened.
	Writes *uint64 `cbor:",omitempty"`
}

// MaxBeside bounds the questions of one handshake. A list of that length may be incomplete.
const MaxBeside = 8

// Refusal is why a client may not write.
type Refusal uint8

// The refusals.
const (
	// Owned: another identity owns the volume, or another writer or start of this one does.
	Owned Refusal = iota + 1
	// Barred: an operator released the volume from this identity.
	Barred
	// Outdated: the writer was fenced, or another has owned the volume since it registered.
	Outdated
	// Unlisted: a restore has left it unknown whether this identity is outdated.
	Unlisted
	// Crowded: the volume has as many writers as it may.
	Crowded
	// Interrupted: this identity has a writable connection, lost or open, from before another wrote.
	Interrupted
	// ShutOut: the client is no longer among the volume's writers, or its credential is revoked.
	ShutOut
	// Replaced: a later connection of this identity has written to the shared volume.
	Replaced
	// Contested: a later connection has the volume open, so this one's client must first show that it is still there.
	Contested
	// Untagged: the client has no tag, and may be a rival of the owner, or a barred or outdated client at a new address.
	Untagged
	// Rewound: the writer has used a number twice, so it was reverted to an earlier state. It finds that itself.
	Rewound
	// Nameless: the initiator's name is that of many, so its next login to a shared volume could not end this session.
	Nameless
	// Retaken: the client may have been reading another snapshot that had this name. It may not even read.
	Retaken
)

func (r Refusal) Error() string {
	switch r {
	case Owned:
		return "another writer owns the volume: unmount it there, or run `causeway volume release`"
	case Barred:
		return "an operator took the volume from this client: unmount it here, then run `causeway volume readmit`"
	case Outdated:
		return "another writer has had the volume since this client opened it: unmount it here and start that program again; a plain client also needs a new tag, or `causeway volume readmit`"
	case ShutOut:
		return "this client is no longer among the volume's writers, or its credential has been revoked: see `causeway volume show`"
	case Unlisted:
		return "since the managers were restored, they cannot tell whether another has written after this identity opened the volume: unmount it here, then run `causeway volume readmit`"
	case Crowded:
		return "the volume has as many writers as it may, or remembers as many clients: disconnect some, or once none has it mounted or saved, run `causeway volume release --no-bar`"
	case Interrupted:
		return "another has written to the volume since this identity opened it: unmount and disconnect it here, then connect with a new tag, or run `causeway volume readmit`"
	case Untagged:
		return "this client has no tag, so it cannot be told from another that owns the volume, or is barred or outdated: open VOLUME/TAG from now on, and see `causeway volume show`"
	case Rewound:
		return "the volume has later writes of this very writer, so its machine was reverted to a snapshot or cloned: unmount the volume, and connect afresh"
	case Retaken:
		return "this client may have been reading an earlier snapshot of that name: start it again under a new tag or initiator's name, or end it and run `causeway volume readmit`, which even a new tag needs after a restore"
	case Nameless:
		return "every QEMU has this initiator's name, so it may only read a shared volume: give it one of its own with initiator-name"
	case Replaced:
		return "a later connection with the same tag or identity has written to this shared volume: give each connection, on every host, a tag of its own, as VOLUME/TAG"
	}
	return "the client may not write"
}

// Own asks to make a writer the owner, before its first write to a volume that
// is not shared. From the owner, or on a shared volume, it records the writer's gateway.
// A call to the leader carries a list of them, and its answer one Owning for each.
type Own struct {
	Volume cluster.VolumeID
	// Writer needs only its Identity, Token, Incarnation, Start, Untagged, Generation and Attach.
	Writer cluster.Writer
	// Unproven means that the client may have given the write up. The claim then yields to any later connection.
	Unproven bool `cbor:",omitempty"`
	// Began is set for a first write to a shared volume, to the writer's first generation. It replaces the earlier connections of its identity.
	Began cluster.Generation `cbor:",omitempty"`
	// Tags lists up to MaxTags identities under which a process on an attach's socket has opened the volume. Its writes are no news to those.
	Tags []string `cbor:",omitempty"`
	// Process, from level 9, is such a process's HostProcess.Name. The log may list it with the token of another socket.
	Process cluster.Nonce `cbor:",omitempty" json:",omitempty"`
}

// MaxTags bounds Own.Tags.
const MaxTags = 64

// Owning answers Own.
type Owning struct {
	// Pass is for an attach.
	Pass    *Pass   `cbor:",omitempty"`
	Refusal Refusal `cbor:",omitempty"`
	Owner   string  `cbor:",omitempty"`
	// Fence is as in Registered.
	Fence cluster.Generation `cbor:",omitempty"`
	// Gone stands for the code NotFound.
	Gone bool `cbor:",omitempty"`
	// Early, from level 9, asks for the claim again: some gateway may still take a released client for the owner.
	Early bool `cbor:",omitempty" json:",omitempty"`
}

// Leave ends a writer. The answer is an empty struct.
type Leave struct {
	Volume cluster.VolumeID
	// Identity, if set, must be the writer's. It keeps one attach from ending another's.
	Identity   string `cbor:",omitempty"`
	Generation cluster.Generation
	// Name, which is the volume's, and Token find the writer even if it has been fenced or the volume deleted.
	Name               string        `cbor:",omitempty"`
	Token, Incarnation cluster.Nonce `cbor:",omitempty"`
	// Unopened means that its client never got the export, or has kept nothing of it.
	Unopened bool `cbor:",omitempty"`
	// Orderly means that the client sent NBD's disconnect. Only that frees the volume.
	Orderly bool `cbor:",omitempty"`
	// DisconnectedWithCache means that it sent one which does not count, since it may keep its cache.
	DisconnectedWithCache bool `cbor:"Parted,omitempty" json:"Parted"`
	// Drained means that a primary answered each of its writes, so none can still land.
	Drained bool `cbor:",omitempty"`
	// Idle means that its client never sent a write.
	Idle bool `cbor:",omitempty" json:",omitempty"`
}
