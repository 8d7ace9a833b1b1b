package disk

import (
	"os/exec"
	"strings"
	"testing"
)

func TestWhichFileSystemIsFit(t *testing.T) {
	for _, c := range []struct{ mkfs, mount, unfit string }{
		{"ext4 -b 4096", "defaults", ""},
		{"ext4 -b 4096 -O ^has_journal", "defaults", "without a journal"},
		{"ext4 -b 4096 -O bigalloc -C 65536", "defaults", "bigalloc"},
		{"ext4 -b 4096 -O bigalloc,inline_data -C 65536", "defaults", "bigalloc"},
		{"ext4 -b 4096", "nobarrier", "nobarrier"},
		{"ext3 -b 4096", "defaults", "cannot reserve"},
		{"ext4 -b 4096 -O ^extent,^64bit", "defaults", "cannot reserve"},
		{"xfs", "defaults", ""},
		{"xfs -b size=65536", "defaults", "large blocks"},
	} {
		t.Run(c.mkfs+" "+c.mount, func(t *testing.T) {
			image, dir := t.TempDir()+"/image", t.TempDir()
			script := `truncate -s 512M "$1" && mkfs.$3 -q "$1" && mount -o "loop,$4" "$1" "$2"`
			if out, err := exec.Command("sh", "-c", script, "-", image, dir, c.mkfs, c.mount).CombinedOutput(); err != nil {
				t.Skipf("cannot mount a file system (%v: %s): install e2fsprogs and xfsprogs, and run as root on Linux 6.12 or later", err, out)
			}
			t.Cleanup(func() { _ = exec.Command("umount", "--lazy", dir).Run() })
			if kind, err := KindAt(dir); err != nil || (kind.Unfit == "") != (c.unfit == "") || !strings.Contains(kind.Unfit, c.unfit) {
				t.Errorf("got %+v, %v", kind, err)
			}
		})
	}
}
