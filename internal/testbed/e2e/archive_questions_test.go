package e2e

import (
	"strings"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
)

func TestNoCommandDestroysAnArchiveUnannounced(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Racks: 3, Servers: 9, Gateways: 1})
	r.do("volume create masters --size 4MiB")
	r.scribble("masters", 0, 4<<20)
	var x admin.Archive
	r.decode(r.causeway("archive", "create", "masters", "--keep-copies", "--json"), &x)
	says := func(line, want string) {
		t.Helper()
		if out := r.do(line); !strings.Contains(out, want) {
			t.Errorf("%s does not say %q: %s", line, want, out)
		}
	}

	r.refused("archive delete masters", "any client that reads it gets I/O errors")
	r.wholeExport(x.Export)
	r.do("archive delete masters --yes")
	says("volume empty-trash", x.Export)
	r.do("archive undelete masters")

	r.refused("volume delete masters", x.Export)
	r.refused("volume delete masters --now", x.Export)
	r.do("volume delete masters --yes")
	says("volume list --trash", x.Export)
	r.refused("volume empty-trash", x.Export)
}
