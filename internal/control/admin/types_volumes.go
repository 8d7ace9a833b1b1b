package admin

import (
	"causeway/internal/cluster"
)

// Unit says where one unit lives.
type Unit struct {
	Volume string        `json:"volume"`
	Index  int           `json:"index"`
	Epoch  cluster.Epoch `json:"epoch"`
	// Copies has the primary first. It includes a stale holder, but not MovingTo.
	Copies []string `json:"copies"`
	// Current counts the first of Copies that have every write, or had if the unit is Lost. Degraded means that the volume asks for more.
	Current  int  `json:"current"`
	Degraded bool `json:"degraded"`
	Lost     bool `json:"lost,omitempty"`
	// Deputy names the server that logs the writes of a unit with one current copy. With none, those are on one disk.
	Deputy string `json:"deputy,omitempty"`
	// DeputyOnlyRepairs means that the other copy cannot take that log, and is being refilled. The writes then count as on one disk.
	DeputyOnlyRepairs bool `json:"deputy_only_repairs,omitempty"`
	// OfferedLog names a former deputy whose closed log the stale copy may take, while the only current copy is gone. It logs no writes.
	OfferedLog string `json:"offered_log,omitempty"`
	// InheritedCurrent is set if a clone's unit inherits from one with fewer current copies, and too few. It counts those.
	InheritedCurrent int `json:"inherited_current,omitempty"`
	// Incomplete is set once a copy that lacked data has been accepted. Aside names the servers whose copies were passed over.
	Incomplete bool     `json:"incomplete,omitempty"`
	Aside      []string `json:"aside,omitempty"`
	MovingTo   string   `json:"moving_to,omitempty"`
	// Leaving is the one of Copies that MovingTo will replace.
	Leaving string `json:"leaving,omitempty"`
	Paused  bool   `json:"paused,omitempty"`
	// Unavailable and Unknown say how UnitCounts counts the unit now. A decision's changes leave them out.
	Unavailable bool `json:"unavailable,omitempty"`
	Unknown     bool `json:"unknown,omitempty"`
}

// SecondDisk names the deputy, if its log counts as a second disk for the unit's new writes.
func (u Unit) SecondDisk() string {
	if u.DeputyOnlyRepairs {
		return ""
	}
	return u.Deputy
}

// Volume is one NBD export, and one iSCSI target.
type Volume struct {
	ID       cluster.VolumeID `json:"id"`
	Name     string           `json:"name"`
	Size     int64            `json:"size"`
	UnitSize int64            `json:"unit_size"`
	Striping
	Shared bool `json:"shared"`
	// IQN is its iSCSI target's name, and ReadOnlyIQN that of one which is always write-protected.
	IQN         string `json:"iqn"`
	ReadOnlyIQN string `json:"read_only_iqn"`
	// Copies is how many each unit should have. It is left out of the answer to a command from before a restore.
	Copies int `json:"copies,omitempty"`
	// Readers and Writers are left out of the answer to a command from before a restore, which keeps no such lists.
	Readers []string `json:"readers,omitzero"`
	Writers []string `json:"writers,omitzero"`
	// Overruled are in a group of writers, but may only read, since they are in a group of readers too.
	Overruled []string   `json:"overruled,omitempty"`
	Units     UnitCounts `json:"units"`
	// Limits has the whole volume's first, and then its clients'.
	Limits []Limit `json:"limits,omitempty"`
	// Snapshots counts those that are ready.
	Snapshots int `json:"snapshots"`
	// Archive is left out unless it has one that is not in the trash, and from the answers to commands.
	Archive *Archive `json:"archive,omitempty"`
	// Parent is the VOLUME@SNAPSHOT that a clone reads from, until it is flattened.
	Parent string `json:"parent,omitempty"`
	// ParentArchive is there if Parent is an archive. Units counts as unavailable those that span a part which cannot be read.
	ParentArchive *Archive `json:"parent_archive,omitempty"`
	// Warning is set only in the answer to create-volume, clone-volume or resize-volume, if the volume is too large for the cluster.
	Warning string `json:"warning,omitempty"`
	Ownership
}

// NewVolume describes a volume to create. What is zero takes the default, but a UnitSize without a Striping gives no stripes.
type NewVolume struct {
	Name     string `json:"name"`
	Size     int64  `json:"size"`
	UnitSize int64  `json:"unit_size"`
	Striping
	Shared  bool     `json:"shared"`
	Readers []string `json:"readers"`
	Writers []string `json:"writers"`
	// Open lets every admitted client write. Outside a lab, a volume needs that or some readers or writers.
	Open bool `json:"open,omitempty"`
	// Copies is 2 or 3. Zero takes the cluster's setting.
	Copies int `json:"copies,omitempty"`
}
