package node

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"causeway/internal/cluster/config"
	"causeway/internal/cluster/wire"
)

// Logs have the hash of the file, as it was, and a container's setting must match its host's file.
func TestAMachineIDIsTheSameFromAFileAndASetting(t *testing.T) {
	const id = "0123456789abcdef0123456789abcdef"
	sum := sha256.Sum256([]byte(id + "\n"))
	logged := binary.LittleEndian.Uint64(sum[:]) | 1
	if numberOf(id+"\n", wire.NoSystem) != logged || nameSystem(&config.Node{NodeFile: config.NodeFile{MachineID: id}}) != logged {
		t.Error("they differ")
	}
	for _, text := range []string{"", "\n", "uninitialized\n"} {
		if numberOf(text, wire.NoSystem) != wire.NoSystem {
			t.Errorf("%q is taken for an ID", text)
		}
	}
}
