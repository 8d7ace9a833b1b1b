package manager

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// checkRack answers `causeway server --check` with the refusal that the start would meet, or the harm that it would do, if any.
func (m *Manager) checkRack(_ context.Context, from cluster.Identity, c wire.Check) (refusal string, _ wire.Code) {
	c.Identity = from
	m.glance(func(e Evidence) {
		if err := cmp.Or(e.State.CheckStart(c), e.checkDisplacesNone(c)); err != nil {
			refusal = err.Error()
		}
	})
	return refusal, wire.OK
}

// checkDisplacesNone finds a running server's credential in another's settings. The server itself may be about to change its address or its disk.
func (e Evidence) checkDisplacesNone(c wire.Check) error {
	for n := range e.Reporting(cluster.Server) {
		if n.Name != c.Name || n.Addr == c.Addr || n.Down {
			continue
		}
		otherDisk := c.Disk != nil && !slices.Contains(c.Disk.Starts, n.Boot)
		otherMachine := n.Kernel != 0 && n.Kernel != c.Kernel
		if otherDisk || otherMachine {
			return fmt.Errorf("%s is running at %s, and a start with its credential would displace it: give this server a credential of its own, or stop that one first", n.Name, n.Addr)
		}
	}
	return nil
}
