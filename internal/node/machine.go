package node

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"strings"

	"causeway/internal/cluster/config"
	"causeway/internal/cluster/wire"
)

// nameKernel returns a number that every process of this running kernel shares, whatever its container or address, or zero.
func nameKernel() uint64 {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return numberOf(string(id), 0)
}

// nameSystem returns a number that outlasts a reboot. Clones of one image may share it.
func nameSystem(settings *config.Node) uint64 {
	id := settings.MachineID
	if id == "" {
		text, _ := os.ReadFile("/etc/machine-id")
		id = string(text)
	}
	return numberOf(id, wire.NoSystem)
}

// numberOf hashes an ID as a line of text. An image that has never booted may have "uninitialized", as machine-id(5) says.
func numberOf(id string, missing uint64) uint64 {
	id = strings.TrimSpace(id)
	if id == "" || id == "uninitialized" {
		return missing
	}
	sum := sha256.Sum256([]byte(id + "\n"))
	return binary.LittleEndian.Uint64(sum[:]) | 1
}
