package admin

import (
	"causeway/internal/cluster"
)

// Risk is a range of a volume that a command may lose.
type Risk struct {
	Unit   cluster.UnitID `json:"unit"`
	Epoch  cluster.Epoch  `json:"epoch"`
	Volume string         `json:"volume"`
	Offset int64          `json:"offset"`
	Length int64          `json:"length"`
	Loss   string         `json:"loss"`
	// With a Striping, the unit has only the range's first run, and one in every StripeWidth after that.
	Striping
	// Digest stands for Loss in a command, which may then leave out all else but Unit and Epoch.
	Digest string `json:"digest"`
	// Primary is the server whose copy serves now, or last did.
	Primary string `json:"primary"`
	// InTrash is set if the volume is in the trash, where its name may be another's.
	InTrash bool `json:"in_trash"`
	// Second is set for a copy that use-aside set aside beside the primary's.
	Second bool `json:"second"`
	// Uncompared is set for a copy that was current when a loss was accepted, and has not served since, or of which a restore cannot rule that out.
	Uncompared bool `json:"uncompared,omitempty"`
}
