package pki

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnACLMayLetInOnlyOurOwnUser(t *testing.T) {
	type entry struct {
		Tag, Rights uint16
		ID          uint32
	}
	const group, namedGroup, others, read = 0x04, 0x08, 0x20, 4
	me := uint32(os.Geteuid())
	owner, mask := entry{aclOwner, read, 0}, entry{aclMask, read, 0}
	for name, c := range map[string]struct {
		acl     []entry
		private bool
	}{
		"as systemd makes it": {[]entry{owner, {aclUser, read, me}, {group, 0, 0}, mask, {others, 0, 0}}, true},
		"another user":        {[]entry{owner, {aclUser, read, me + 1}, {group, 0, 0}, mask, {others, 0, 0}}, false},
		"its group":           {[]entry{owner, {aclUser, read, me}, {group, read, 0}, mask, {others, 0, 0}}, false},
		"a named group":       {[]entry{owner, {group, 0, 0}, {namedGroup, read, me}, mask, {others, 0, 0}}, false},
		"everybody":           {[]entry{owner, {aclUser, read, me}, {group, 0, 0}, mask, {others, read, 0}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, err := os.Create(filepath.Join(t.TempDir(), "key"))
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = f.Close() }()
			acl, _ := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, c.acl)
			if err := unix.Setxattr(f.Name(), aclAttribute, acl, 0); err != nil {
				t.Skipf("needs a file system with ACLs: %v", err)
			}
			info, err := f.Stat()
			if err != nil {
				t.Fatal(err)
			}
			if got := isPrivate(f, info.Mode()); got != c.private {
				t.Errorf("with mode %v, private is %v", info.Mode(), got)
			}
		})
	}
}
