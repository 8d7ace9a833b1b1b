package cluster

import (
	"fmt"
	"strconv"
)

// FormatID spells a cluster's nonce for people. It is empty for zero.
func FormatID(id Nonce) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", uint64(id))
}

// ParseID reads what FormatID gives for a cluster.
func ParseID(text string) (Nonce, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || id == 0 || len(text) != 16 {
		return 0, fmt.Errorf("%q is not a cluster's ID: copy its 16 digits from `causeway status`", text)
	}
	return Nonce(id), nil
}
