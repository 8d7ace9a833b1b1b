package wire

import "causeway/internal/cluster"

// A gateway makes these calls to the leader for its writers. Each is safe to
// repeat. placement/owner.go has the rules. The code is NotFound if the volume is gone.

// Register asks to let a client write. It makes nobody the owner.
type Register struct {
	Volume cluster.VolumeID
	// Name, if set, is the name that the client asked for. A volume that has another by now counts as gone.
	Name string `cbor:",omitempty"`
	// Writer needs only its Identity, Token and Attach.
	Writer cluster.Writer
	// Since is the generation that a restarted attach had under this Token.
	Since cluster.Generation `cbor:",omitempty"`
	// Fence lists writers of the same identity that showed no life, or that this one continues.
	Fence []cluster.Generation `cbor:",omitempty"`
}

// Registered answers Register.
type Registered struct {
	// Generation is zero if the client may not write. Refusal then says why.
	Generation cluster.Generation
	Refusal    Refusal `cbor:",omitempty"`
	// Fence goes with each of the writer's requests, as IO.Fence.
	Fence cluster.Generation
	// Owner is the owner's identity, if the volume has one.
	Owner string `cbor:",omitempty"`
	// Earlier lists the writers to ask for a sign of life: the owner's, or on a
	// shared volume those of the same identity. If any has ended, register again,
	// with those of the same identity in Fence.
	Earlier []cluster.Writer `cbor:",omitempty"`
}

// Refusal is why a client may not write.
type Refusal uint8

// The refusals.
const (
	// Owned: another identity owns the volume, or another writer of this one does.
	Owned Refusal = iota + 1
	// Barred: an operator released the volume from this identity.
	Barred
	// Outdated: the writer was fenced, or another has owned the volume since it registered.
	Outdated
	// Crowded: a shared volume has as many writers as it may.
	Crowded
)

func (r Refusal) Error() string {
	switch r {
	case Owned:
		return "another writer owns the volume: unmount it there, or run `causeway volume release`"
	case Barred:
		return "an operator took the volume from this client: unmount it here, then run `causeway volume readmit`"
	case Outdated:
		return "another writer has had the volume since this client opened it: unmount it here, and connect again"
	case Crowded:
		return "the volume has as many writers as it may: disconnect some, or run `causeway volume release`"
	}
	return "the client may not write"
}

// Own asks to make a writer the owner, before its first write to a volume that
// is not shared. From the owner, or on a shared volume, it records the writer's gateway.
type Own struct {
	Volume cluster.VolumeID
	// Writer needs only its Identity, Token, Generation and Attach.
	Writer cluster.Writer
}

// Owning answers Own.
type Owning struct {
	Refusal Refusal `cbor:",omitempty"`
	Owner   string  `cbor:",omitempty"`
}

// Leave ends a writer. The answer is an empty struct.
type Leave struct {
	Volume cluster.VolumeID
	// Identity, if set, must be the writer's. It keeps one attach from ending another's.
	Identity   string `cbor:",omitempty"`
	Generation cluster.Generation
	// Orderly means that the client sent NBD's disconnect. Only that frees the volume.
	Orderly bool `cbor:",omitempty"`
	// Drained means that a primary answered each of its writes, so none can still land.
	Drained bool `cbor:",omitempty"`
}
