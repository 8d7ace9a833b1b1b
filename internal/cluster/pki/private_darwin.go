package pki

import (
	"io/fs"
	"os"
)

const makePrivate = "run chmod 600 on it"

// isPrivate goes by the mode alone, as OpenSSH does here. It does not see an ACL.
func isPrivate(_ *os.File, mode fs.FileMode) bool { return mode.Perm()&0o077 == 0 }
