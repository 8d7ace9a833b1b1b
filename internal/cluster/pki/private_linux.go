package pki

import (
	"encoding/binary"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// The kernel's form of a POSIX ACL, from linux/posix_acl_xattr.h: a version, and then each entry's tag, rights and ID.
const (
	aclAttribute        = "system.posix_acl_access"
	aclHeader, aclEntry = 4, 8
	aclOwner            = 0x01
	aclUser             = 0x02
	aclMask             = 0x10
)

const makePrivate = "run chmod 600 on it"

// isPrivate reports whether only a file's owner and this process's user have access to it.
//
// systemd's LoadCredential= lets a service's user in through an ACL. The mode then shows that ACL's mask as the group's bits.
func isPrivate(f *os.File, mode fs.FileMode) bool {
	if mode.Perm()&0o077 == 0 {
		return true
	}
	acl := make([]byte, 4096)
	size, err := unix.Fgetxattr(int(f.Fd()), aclAttribute, acl)
	if err != nil || size <= aclHeader {
		return false
	}
	le := binary.LittleEndian
	for entry := range slices.Chunk(acl[aclHeader:size], aclEntry) {
		tag, rights, id := le.Uint16(entry), le.Uint16(entry[2:]), le.Uint32(entry[4:])
		ours := tag == aclOwner || tag == aclUser && id == uint32(os.Geteuid())
		if rights != 0 && tag != aclMask && !ours {
			return false
		}
	}
	return true
}
