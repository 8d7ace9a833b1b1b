package sim

import (
	"context"
	"testing"

	"causeway/internal/control/admin"
)

// FourRacks leaves a unit of three copies a rack to move to.
var FourRacks = Shape{Managers: 3, Racks: 4, Servers: 8, Gateways: 3}

// TellOfThree is TellOn for a volume of three copies.
func TellOfThree(t *testing.T, shape Shape, v admin.NewVolume, script func(s *Story)) {
	v.Copies = 3
	TellOn(t, shape, v, script)
}

// SetCopies changes a volume's number of copies.
func (c *Cluster) SetCopies(ctx context.Context, volume string, copies int) error {
	_, err := c.Admin().SetCopies(ctx, volume, copies)
	return err
}
