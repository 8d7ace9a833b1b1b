package iscsi

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
)

// An initiator's name is its tag, and its sessions are that tag's connections. A login cannot show whether it has a cache:
// the session's ID is new at some initiators' reconnections, and the same after others' restarts.
//
// A workstation keeps its name for life, so something must end its cache, or it could never have a volume back. A logout
// does: Linux, Windows and macOS remove the disk with the session. A lost connection does not.
//
// An initiator within an emulator is the exception. It logs out when a guest is saved, and the guest's cache lives on. So, as
// over NBD, nothing ends that. It may have any name, even its host's, but libiscsi and so QEMU draw their sessions' IDs
// at random and say so, where Linux's and Windows' have their maker's number (RFC 7143, section 11.12.5).

// qemuName is that of every qemu-img, and of every QEMU whose guest has none. So it is no tag at all.
const qemuName = "iqn.2008-11.org.linux-kvm"

var unfitForTag = regexp.MustCompile(`[^a-z0-9._-]+`)

// exportFor returns the name under which an initiator opens a volume, and whether its logout ends its cache.
func exportFor(volume, initiator string, randomID bool) (export string, logoutEndsCache bool) {
	initiator = strings.ToLower(initiator)
	if initiator == qemuName {
		return volume, false
	}
	// The last part is usually the host's name, which an operator knows. The hash tells all names apart, and a guest from its host.
	host := unfitForTag.ReplaceAllString(initiator[strings.LastIndex(initiator, ":")+1:], "")
	sum := sha256.Sum256(fmt.Append(nil, randomID, initiator))
	return fmt.Sprintf("%s/iscsi-%.40s-%x", volume, host, sum[:6]), !randomID
}
