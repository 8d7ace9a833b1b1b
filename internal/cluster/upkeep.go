package cluster

// Upkeep is what the log knows of work on the servers. The catalogs keep it for a restore, and servers choose deputies by it. A value is never changed.
type Upkeep struct {
	Maintenance, MovesPaused, Rebalancing bool `cbor:",omitempty"`
	// InMaintenance and WithKeptFiles name servers.
	InMaintenance, WithKeptFiles []string `cbor:",omitempty"`
	// WithCrampedLogs, from level 9, names those that have little room for more logs.
	WithCrampedLogs []string `cbor:",omitempty" json:",omitempty"`
}
