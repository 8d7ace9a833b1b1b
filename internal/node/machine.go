package node

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
)

// nameMachine returns a number that every process of this running kernel shares, whatever its container or address, or zero.
func nameMachine() uint64 { return nameBy("/proc/sys/kernel/random/boot_id") }

// nameSystem returns a number that outlasts a reboot, or zero. Clones of one image may share it.
func nameSystem() uint64 { return nameBy("/etc/machine-id") }

func nameBy(file string) uint64 {
	id, err := os.ReadFile(file)
	if err != nil || len(id) == 0 {
		return 0
	}
	sum := sha256.Sum256(id)
	return binary.LittleEndian.Uint64(sum[:]) | 1
}
