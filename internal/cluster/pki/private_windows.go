package pki

import (
	"cmp"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

const makePrivate = "run icacls on it with /reset, and then with /inheritance:r /grant *S-1-5-18:F *S-1-5-32-544:F"

// isPrivate reports whether a file's ACL lets in only its owner, this process's user, the system and its administrators.
func isPrivate(f *os.File, _ fs.FileMode) bool {
	const wanted = windows.OWNER_SECURITY_INFORMATION | windows.DACL_SECURITY_INFORMATION
	security, err := windows.GetSecurityInfo(windows.Handle(f.Fd()), windows.SE_FILE_OBJECT, wanted)
	if err != nil {
		return false
	}
	acl, _, aclErr := security.DACL()
	owner, _, ownerErr := security.Owner()
	self, selfErr := windows.GetCurrentProcessToken().GetTokenUser()
	if cmp.Or(aclErr, ownerErr, selfErr) != nil || acl == nil || owner == nil { // with no ACL, everybody has access
		return false
	}
	for i := range uint32(acl.AceCount) {
		var entry *windows.ACCESS_ALLOWED_ACE
		if windows.GetAce(acl, i, &entry) != nil {
			return false
		}
		switch entry.Header.AceType {
		case windows.ACCESS_DENIED_ACE_TYPE:
		case windows.ACCESS_ALLOWED_ACE_TYPE:
			who := (*windows.SID)(unsafe.Pointer(&entry.SidStart))
			system := who.IsWellKnown(windows.WinLocalSystemSid) || who.IsWellKnown(windows.WinBuiltinAdministratorsSid)
			if !system && !who.Equals(owner) && !who.Equals(self.User.Sid) {
				return false
			}
		default:
			return false
		}
	}
	return true
}
