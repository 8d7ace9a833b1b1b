package disk

import (
	"os/exec"
	"strings"
	"testing"
)

func TestWhichExt4IsFit(t *testing.T) {
	for _, c := range []struct{ mkfs, mount, unfit string }{
		{"-b 4096", "defaults", ""},
		{"-b 4096 -O ^has_journal", "defaults", "without a journal"},
		{"-b 4096 -O bigalloc -C 65536", "defaults", "bigalloc"},
		{"-b 4096 -O bigalloc,inline_data -C 65536", "defaults", "bigalloc"},
		{"-b 4096", "nobarrier", "nobarrier"},
	} {
		t.Run(c.mkfs+" "+c.mount, func(t *testing.T) {
			image, dir := t.TempDir()+"/image", t.TempDir()
			script := `truncate -s 256M "$1" && mkfs.ext4 -q $3 "$1" && mount -o "loop,$4" "$1" "$2"`
			if out, err := exec.Command("sh", "-c", script, "-", image, dir, c.mkfs, c.mount).CombinedOutput(); err != nil {
				t.Skipf("cannot mount a file system (%v: %s): install e2fsprogs, and run as root", err, out)
			}
			t.Cleanup(func() { _ = exec.Command("umount", "--lazy", dir).Run() })
			if kind, err := KindAt(dir); err != nil || (kind.Unfit == "") != (c.unfit == "") || !strings.Contains(kind.Unfit, c.unfit) {
				t.Errorf("got %+v, %v", kind, err)
			}
		})
	}
}
