package admin

import (
	"encoding/json"
	"fmt"
	"hash/crc32"

	"causeway/internal/cluster"
)

func digestOf(loss string) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(loss))) }

// agreed returns the digest of the loss that an operator was shown, or "" if the command does not say.
func (r Risk) agreed() string {
	if r.Loss != "" {
		return digestOf(r.Loss)
	}
	return r.Digest
}

// MarshalJSON sends only what the managers check. With their sentences, a large volume's risks would not fit in a call.
func (a acceptance) MarshalJSON() ([]byte, error) {
	type consent struct {
		Unit   cluster.UnitID `json:"unit"`
		Epoch  cluster.Epoch  `json:"epoch"`
		Digest string         `json:"digest"`
	}
	risks := each(a.Risks, func(r Risk) consent { return consent{r.Unit, r.Epoch, r.agreed()} })
	return json.Marshal(map[string]any{"name": a.Name, "risks": risks})
}
