package load

import "causeway/internal/cluster"

// Reading returns a client of a snapshot or an archive. Its answers are checked as the volume's, so that must not have been written since.
func (c Client) Reading(snapshot string) Client {
	c.export = cluster.SnapshotExport(c.Volume.Name(), snapshot)
	return c
}
