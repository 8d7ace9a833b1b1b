package sim

import (
	"context"
	"errors"

	"causeway/internal/base/disk"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/chaos"
)

// CompareCopies opens every server's disk as a power loss would leave it now,
// and checks that the current copies of each unit are equal, byte for byte.
// No write may be in flight.
func (c *Cluster) CompareCopies() (err error) {
	c.View(func(s *placement.State) { err = s.Check() })
	directories := map[string]disk.FS{}
	for _, name := range c.Fleet().Servers {
		directories[name] = c.Disk(name).Crash()
	}
	disks, openErr := chaos.OpenDisks(directories)
	if openErr != nil {
		return openErr
	}
	return errors.Join(err, disks.Compare(context.Background(), c.Admin()), disks.Close())
}
