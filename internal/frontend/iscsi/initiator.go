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
// Nor does a logout end a cache: a guest that used the disk may have been saved. But a workstation keeps its name for life,
// so the log lets one that has logged out have a new, empty volume of the same name.
//
// An initiator within an emulator is not spared. It may have any name, even its host's, but libiscsi and so QEMU draw their sessions' IDs
// at random and say so, where Linux's and Windows' have their maker's number (RFC 7143, section 11.12.5).

// qemuName is that of every qemu-img, and of every QEMU whose guest has none. So it is no tag at all.
const qemuName = "iqn.2008-11.org.linux-kvm"

var unfitForTag = regexp.MustCompile(`[^a-z0-9._-]+`)

// exportFor returns the name under which an initiator opens a volume, and whether it keeps that tag for life.
func exportFor(volume, initiator string, randomID bool) (export string, keepsTag bool) {
	initiator = strings.ToLower(initiator)
	if initiator == qemuName {
		return volume, false
	}
	// The last part is usually the host's name, which an operator knows. The hash tells all names apart, and a guest from its host.
	host := unfitForTag.ReplaceAllString(initiator[strings.LastIndex(initiator, ":")+1:], "")
	sum := sha256.Sum256(fmt.Append(nil, randomID, initiator))
	return fmt.Sprintf("%s/iscsi-%.40s-%x", volume, host, sum[:6]), !randomID
}
