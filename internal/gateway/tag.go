package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

var tagPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

var errMalformedExport = fmt.Errorf("%w: in VOLUME/TAG, VOLUME/TAG/wait[/MOUNT] or VOLUME/TAG/own/START, "+
	"each part must be 1 to 64 letters, digits, '.', '_' and '-', starting with a letter or digit", frontend.ErrUnknownExport)

// A guest that reconnects sends what a second one with its tag would. Only START tells them apart.
var errNoStart = fmt.Errorf("%w: a guest must open VOLUME/TAG/own/START, with a TAG that is new at each cold boot "+
	"and a START that is new each time that QEMU starts", frontend.ErrUnknownExport)

// ErrMalformedSnapshot keeps a script with an unset variable from opening the volume itself.
var ErrMalformedSnapshot = fmt.Errorf("%w: VOLUME@SNAPSHOT needs both names", frontend.ErrUnknownExport)

// mountedPatience is what VOLUME/TAG/wait asks for. One error aborts a file system, so its requests should wait out an outage.
const mountedPatience = time.Hour

// ExportName is VOLUME, VOLUME/TAG, VOLUME/TAG/wait[/MOUNT] or VOLUME/TAG/own/START. VOLUME may have @SNAPSHOT.
type ExportName struct {
	Volume, Snapshot, Tag string
	// Own makes the client the owner as it opens the volume, and not at its first write.
	Own bool
	// start is new at each start of a guest's emulator.
	start string
	// mount is new at each mount. It says that the tag's earlier mounts are over.
	mount string
	// reinstates is set for an iSCSI login, which must end the sessions that its initiator has given up.
	reinstates bool
	// session is as frontend.ClientInfo.SessionID.
	session uint64
	// asReader is how the log lists the client if it may only read, or zero. process is set on an attach's socket.
	asReader wire.Listing
	process  frontend.Process
	// patience, if it is longer, replaces the deadline for the client's requests.
	patience time.Duration
}

// splitExport refuses an empty part: it comes from an unset variable, and would make one client of all that run the same script.
func splitExport(export string) (ExportName, error) {
	parts := strings.Split(export, "/")
	malformed := slices.ContainsFunc(parts[1:], func(part string) bool { return !tagPattern.MatchString(part) })
	if malformed || len(parts) > 4 {
		return ExportName{}, errMalformedExport
	}
	parts = append(parts, "", "", "")
	volume, snapshot, ok := cluster.SplitExport(parts[0])
	if !ok {
		return ExportName{}, ErrMalformedSnapshot
	}
	name := ExportName{Volume: volume, Snapshot: snapshot, Tag: parts[1]}
	switch parts[2] {
	case "":
	case "wait":
		name.patience, name.mount = mountedPatience, parts[3]
	case "own":
		name.Own, name.start = true, parts[3]
		if name.start == "" {
			return ExportName{}, errNoStart
		}
	default:
		return ExportName{}, errMalformedExport
	}
	return name, nil
}

// ExportFor returns what a client asks for. One that keeps its tag has a mount that never changes, by which the log knows it.
func ExportFor(export string, client frontend.ClientInfo) (ExportName, error) {
	name, err := splitExport(export)
	name.reinstates, name.session = client.Reinstates, client.SessionID
	name.asReader, name.process = name.listingOf(client), client.Process
	if client.KeepsTag {
		name.mount = "until its clean disconnect"
	}
	return name, err
}

// listingOf picks out the readers to which a reconnection could do harm. A snapshot's name may pass to another.
// And an initiator may find its disk writable, and write from what it read while another was writing.
func (name ExportName) listingOf(client frontend.ClientInfo) wire.Listing {
	switch {
	case client.Cacheless:
	case name.Snapshot != "":
		return wire.ListSnapshotReader
	case client.Reinstates && !client.Viewer && name.Tag != "":
		return wire.ListViewer
	}
	return 0
}

// Describe adds to a plain client's registration what its export's name says of it.
func (name ExportName) Describe(q *wire.Register) {
	q.Guest, q.Reinstates, q.Writer.Untagged = name.Own, name.reinstates, name.Tag == ""
	if name.Tag != "" {
		q.Boot = 0 // a tag's cache may be saved, and outlast a restart of its host
	}
	if name.mount != "" {
		q.Boot = NonceFor(name.mount)
	}
	if name.start != "" {
		q.Writer.Start = NonceFor(name.start)
	}
}

// NonceFor returns a name as the log keeps it.
func NonceFor(name string) cluster.Nonce {
	sum := sha256.Sum256([]byte(name))
	return cluster.Nonce(binary.BigEndian.Uint64(sum[:]))
}

// identityUnder returns the identity that an attach may use: its certificate's name, with the tag that it claims.
func identityUnder(certificate, claimed string) string {
	if name, _ := splitExport(claimed); name.Tag != "" {
		return cluster.Tagged(certificate, name.Tag)
	}
	return certificate
}
