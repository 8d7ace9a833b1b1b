package gateway

import (
	"fmt"
	"regexp"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/frontend"
)

var tagPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// exportName is VOLUME, VOLUME/TAG or VOLUME/TAG/own.
type exportName struct {
	volume, tag string
	// own makes the client the owner as it opens the volume, and not at its first write.
	own bool
}

// splitExport refuses an empty tag: it comes from an unset variable, and would make one client of all that run the same script.
func splitExport(name string) (exportName, error) {
	volume, rest, tagged := strings.Cut(name, "/")
	tag, own := strings.CutSuffix(rest, "/own")
	if tagged && !tagPattern.MatchString(tag) {
		return exportName{}, fmt.Errorf("%w: the tag in VOLUME/TAG or VOLUME/TAG/own must be 1 to 64 letters, digits, '.', '_' and '-', starting with a letter or digit", frontend.ErrUnknownExport)
	}
	return exportName{volume, tag, own}, nil
}

// identityUnder returns the identity that an attach may use: its certificate's name, with the tag that it claims.
func identityUnder(certificate, claimed string) string {
	if name, _ := splitExport(claimed); name.tag != "" {
		return cluster.Tagged(certificate, name.tag)
	}
	return certificate
}
