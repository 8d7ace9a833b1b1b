package store

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"causeway/internal/base/disk"
)

func TestOverwritesOfSharedBlocksNeverFillTheDisk(t *testing.T) {
	image, mount := t.TempDir()+"/image", t.TempDir()
	script := `truncate -s 400M "$1" && mkfs.xfs -q "$1" && mount -o loop "$1" "$2"`
	if out, err := exec.Command("sh", "-c", script, "-", image, mount).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a file system (%v: %s): install xfsprogs, and run as root", err, out)
	}
	t.Cleanup(func() { _ = exec.Command("umount", "--lazy", mount).Run() })
	kind, err := disk.KindAt(mount)
	must(t, err)
	directory, copied := mount+"/store", mount+"/copy"
	s := open(t, disk.OS(directory), Options{Kind: kind})
	await := func(what string, done func() bool) {
		t.Helper()
		for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("%s: the usage is %+v", what, s.Usage())
			}
		}
	}

	var chunks int64
	for ; !s.Usage().Full; chunks++ {
		do(t, s, write(1, chunks*chunkSize, chunkSize/blockSize, 1))
	}
	do(t, s, write(1, chunks*chunkSize, chunkSize/blockSize, 1))
	time.Sleep(sharingRest + sharingRest/2)
	if s.Usage().Spent {
		t.Fatal("a full disk with no copy refuses overwrites")
	}

	must(t, exec.Command("sh", "-c", `mkdir "$2" && cp --reflink=always "$1"/data-* "$2"`, "-", directory, copied).Run())
	await("overwrites go on, though each takes new room", func() bool { return s.Usage().Spent })

	must(t, os.RemoveAll(copied))
	await("overwrites are refused, though the copy has gone", func() bool { return !s.Usage().Spent })

	must(t, s.Close())
	must(t, exec.Command("cp", "--reflink=always", directory+"/"+dataName(stripes-1), copied).Run())
	s = open(t, disk.OS(directory), Options{})
	s.workers.Go(func() { s.watchSharing(time.Hour) })
	await("the first look missed an older copy, of which only a part is still shared", func() bool { return s.Usage().Spent })
}
