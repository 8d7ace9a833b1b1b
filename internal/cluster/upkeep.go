package cluster

// Upkeep is what the log knows of work on the servers. Only the catalogs use it, to keep it for a restore. A value is never changed.
type Upkeep struct {
	Maintenance, MovesPaused, Rebalancing bool `cbor:",omitempty"`
	// InMaintenance and WithKeptFiles name servers.
	InMaintenance, WithKeptFiles []string `cbor:",omitempty"`
}
