package gateway

import (
	"fmt"
	"regexp"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/frontend"
)

var tagPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// splitExport takes an export's name apart, which is VOLUME or VOLUME/TAG. An empty tag is
// refused: it comes from an unset variable, and would make one client of all that run the same script.
func splitExport(name string) (volume, tag string, err error) {
	volume, tag, tagged := strings.Cut(name, "/")
	if tagged && !tagPattern.MatchString(tag) {
		return "", "", fmt.Errorf("%w: the tag in VOLUME/TAG must be 1 to 64 letters, digits, '.', '_' and '-', starting with a letter or digit", frontend.ErrUnknownExport)
	}
	return volume, tag, nil
}

// identityUnder returns the identity that an attach may use: its certificate's name, with the tag that it claims.
func identityUnder(certificate, claimed string) string {
	if _, tag, _ := splitExport(claimed); tag != "" {
		return cluster.Tagged(certificate, tag)
	}
	return certificate
}
