package packaging

import (
	"os/exec"
	"path"
	"strings"
	"testing"
)

// The volume is a real loop device, and the image another, on a file in the volume's file system.
func TestAStopUnmountsAnImageOnTheVolumesFileSystem(t *testing.T) {
	mount := t.TempDir()
	script := `truncate -s 16M "$0" && mkfs.ext4 -q "$0" && mount -o loop "$0" "$1"`
	if out, err := exec.CommandContext(t.Context(), "sh", "-c", script, t.TempDir()+"/volume", mount).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a file system (%v: %s): run as root", err, out)
	}
	t.Cleanup(func() { _ = exec.Command("umount", "--lazy", mount).Run() })
	volume := strings.TrimSpace(run(t, mount, "findmnt", "--noheadings", "--output", "SOURCE", mount))
	image := strings.TrimSpace(run(t, mount, "sh", "-ec", "truncate -s 1M image; losetup --find --show image"))
	t.Cleanup(func() { _ = exec.Command("losetup", "--detach", image).Run() })

	root := stoppingMachine(t, nil)
	calls := run(t, root, "sh", "-ec", `ln -sf "$0" run/causeway/dev/v; mv sys/block/nbd0 "sys/block/${0##*/}"
		mkdir -p "sys/block/${1##*/}/loop"; echo "$2/image" >"sys/block/${1##*/}/loop/backing_file"
		touch "mounted/${0##*/}" "mounted/${1##*/}"; ./nbd-device disconnect v || true; cat calls`, volume, image, mount)
	unmounts := "unmount " + path.Base(image) + "\nunmount " + path.Base(volume) + "\n"
	if !strings.Contains(calls, unmounts) || !strings.HasSuffix(calls, "disconnect "+path.Base(volume)+"\n") {
		t.Fatalf("it did %q", calls)
	}
}
