package node

import (
	"os"
	"path/filepath"
	"strings"
)

// nameFolder returns a name for a folder on this machine, which outlasts a reboot.
// A clone of a virtual machine may keep the system's ID, but gets another firmware UUID.
func nameFolder(dir string) string {
	parts := []string{dir}
	if abs, err := filepath.Abs(dir); err == nil {
		parts[0] = abs
	}
	for _, file := range []string{"/etc/machine-id", "/sys/class/dmi/id/product_uuid"} {
		id, _ := os.ReadFile(file) // either may be missing or private, and then tells no machines apart
		parts = append(parts, string(id))
	}
	return strings.Join(parts, "\x00")
}
