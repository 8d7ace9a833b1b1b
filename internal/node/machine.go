package node

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
)

// nameMachine returns a number that every process of this running kernel shares, whatever its container or address, or
// zero. The kernel draws it at each boot. The system's ID would not do, since clones of one image keep that.
func nameMachine() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	sum := sha256.Sum256(id)
	return binary.LittleEndian.Uint64(sum[:]) | 1
}
