package host

import (
	"cmp"
	"crypto/fips140"
	"errors"
	"fmt"

	"causeway/internal/base/crc"
	"causeway/internal/base/vector"
	"causeway/internal/transport/seal/aegis"
	"causeway/internal/transport/seal/gcm"
)

// CheckProcessor compares the vector instructions with the standard library and with known answers, before they touch any data.
func CheckProcessor() error {
	if fips140.Enforced() { // the standard library would panic
		return errors.New("GODEBUG=fips140=only forbids the AES-GCM with counted nonces that links use: set fips140=on instead")
	}
	err := cmp.Or(gcm.Check(), aegis.Check(), crc.Check())
	if err != nil {
		return fmt.Errorf("in this processor's %v instructions, %w: test the machine, or set GODEBUG=cpu.avx2=off to do without them",
			vector.Best(), err)
	}
	return nil
}
