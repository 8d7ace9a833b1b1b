package server

import (
	"causeway/internal/base/disk"
	"causeway/internal/cluster/wire"
)

// CheckDirectory refuses another server's directory, as a start would. It only reads, so a server may be running on it.
func CheckDirectory(fsys disk.FS, server string) (*wire.CheckedDisk, error) {
	b, err := readBoots(fsys, "", server)
	return &wire.CheckedDisk{Cluster: b.Cluster, Starts: b.Nonces}, err
}
