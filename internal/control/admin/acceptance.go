package admin

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"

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

// checkAgainst refuses unless a new dry run lists each of some agreed risks as the operator saw it.
func (a acceptance) checkAgainst(listed, agreed []Risk) error {
	digests := digestsOf(listed)
	for _, r := range agreed {
		switch digest, found := digests[r.Unit]; {
		case !found:
			return fmt.Errorf("unit %s no longer waits for a decision about %s's copy, so nothing was done: see `causeway status`", r.Unit, a.Name)
		case r.agreed() == "":
			return errorf(Invalid, "the risk of unit %s has no digest, so nothing was done: give the one that was listed with it", r.Unit)
		case r.agreed() != digest:
			return fmt.Errorf("%s's copy of unit %s has changed since the risks were listed, so nothing was done: run the command again", a.Name, r.Unit)
		}
	}
	return nil
}

// stillListed leaves out the agreed risks that have gone away.
func stillListed(agreed, listed []Risk) []Risk {
	digests := digestsOf(listed)
	return slices.DeleteFunc(slices.Clone(agreed), func(r Risk) bool { return digests[r.Unit] == "" })
}

func digestsOf(risks []Risk) map[cluster.UnitID]string {
	digests := map[cluster.UnitID]string{}
	for _, r := range risks {
		digests[r.Unit] = r.Digest
	}
	return digests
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
