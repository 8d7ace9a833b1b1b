package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

var tagPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// mountedPatience is what VOLUME/TAG/wait asks for. One error aborts a file system, so its requests should wait out an outage.
const mountedPatience = time.Hour

// exportName is VOLUME, VOLUME/TAG, VOLUME/TAG/wait, VOLUME/TAG/own or VOLUME/TAG/own/START.
type exportName struct {
	volume, tag string
	// own makes the client the owner as it opens the volume, and not at its first write.
	own bool
	// start is new each time that a guest is started. Nothing else tells its return from a second guest with its tag.
	start string
	// patience, if it is longer, replaces the deadline for the client's requests.
	patience time.Duration
}

// splitExport refuses an empty tag or start: it comes from an unset variable, and would make one client of all that run the same script.
func splitExport(export string) (exportName, error) {
	parts := strings.SplitN(export, "/", 4)
	name, valid := exportName{volume: parts[0]}, true
	if len(parts) > 1 {
		name.tag, valid = parts[1], tagPattern.MatchString(parts[1])
	}
	if len(parts) == 3 && parts[2] == "wait" {
		name.patience = mountedPatience
	} else if len(parts) > 2 {
		name.own, valid = true, valid && parts[2] == "own"
	}
	if len(parts) > 3 {
		name.start, valid = parts[3], valid && tagPattern.MatchString(parts[3])
	}
	if !valid {
		return exportName{}, fmt.Errorf("%w: in VOLUME/TAG, VOLUME/TAG/wait, VOLUME/TAG/own or VOLUME/TAG/own/START, the tag and the start must be 1 to 64 letters, digits, '.', '_' and '-', starting with a letter or digit", frontend.ErrUnknownExport)
	}
	return name, nil
}

// describe adds to a plain client's registration what its export's name says of it.
func (name exportName) describe(q *wire.Register) {
	q.Guest, q.Writer.Untagged = name.own, name.tag == "" && !name.own
	if name.own {
		q.Boot = 0 // a saved guest outlasts a restart of its host
	}
	if name.start != "" {
		q.Writer.Start = nonceFor(name.start)
	}
}

// nonceFor returns a name as the log keeps it.
func nonceFor(name string) cluster.Nonce {
	sum := sha256.Sum256([]byte(name))
	return cluster.Nonce(binary.BigEndian.Uint64(sum[:]))
}

// identityUnder returns the identity that an attach may use: its certificate's name, with the tag that it claims.
func identityUnder(certificate, claimed string) string {
	if name, _ := splitExport(claimed); name.tag != "" {
		return cluster.Tagged(certificate, name.tag)
	}
	return certificate
}
