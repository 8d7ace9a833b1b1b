package sim

import (
	"context"
	"errors"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// FourRacks leaves a unit of three copies a rack to move to.
var FourRacks = Shape{Managers: 3, Racks: 4, Servers: 8, Gateways: 3}

// Mixed, as a Cluster's Copies, gives its volumes three, three and two in turn. Copies then counts down.
const Mixed = -1

func (c *Cluster) copiesOfNewVolume() int {
	copies := int(c.Copies.Load())
	if copies <= Mixed {
		return []int{3, 2, 3}[-c.Copies.Add(-1)%3]
	}
	return copies
}

// TellOfThree is TellOn for a volume of three copies. Later volumes get three too, until Copies is changed.
func TellOfThree(t *testing.T, shape Shape, v admin.NewVolume, script func(s *Story)) {
	tell(t, shape, 3, v, script)
}

// SetCopies changes a volume's number of copies, which the API does not offer yet.
func (c *Cluster) SetCopies(ctx context.Context, volume string, copies int) error {
	var managers []*manager.Manager
	c.mu.Lock()
	for _, n := range c.nodes {
		if n.running != nil && n.running.Manager != nil {
			managers = append(managers, n.running.Manager)
		}
	}
	c.mu.Unlock()
	for _, m := range managers {
		_, err := m.Propose(ctx, &placement.Command{SetCopies: &placement.SetCopies{Name: volume, Copies: copies}})
		if !errors.Is(err, manager.ErrNotLeader) {
			return err
		}
	}
	return manager.ErrNotLeader
}
