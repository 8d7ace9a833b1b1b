package place

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// timedOut is a directory that lists one file, and gives EIO for all else, as a soft NFS mount does without its server.
type timedOut struct{ fs.Inode }

func (*timedOut) Lookup(context.Context, string, *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return nil, syscall.EIO
}

func (*timedOut) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	return fs.NewListDirStream([]fuse.DirEntry{{Name: "pack", Mode: fuse.S_IFREG}}), 0
}

func TestATimeOutOfANetworkFileSystemIsNoDiskError(t *testing.T) {
	d := &Directory{Path: t.TempDir()}
	if !errors.Is(d.unlessOutage("pack", syscall.EIO), syscall.EIO) {
		t.Error("a local disk's error is taken for a time-out")
	}
	remote := filepath.Join(d.Path, "v")
	if err := os.Mkdir(remote, 0o700); err != nil {
		t.Fatal(err)
	}
	server, err := fs.Mount(remote, new(timedOut), &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true}})
	if err != nil {
		t.Skipf("%v: run as root", err)
	}
	defer func() { _ = server.Unmount() }()

	if _, err := d.Get(t.Context(), "v/pack", nil); err == nil || errors.Is(err, syscall.EIO) {
		t.Errorf("a read gives %v", err)
	}
	if sizes, err := d.List(t.Context(), "v"); err != nil || sizes["pack"] != UnknownSize {
		t.Errorf("a listing gives %v and %v", sizes, err)
	}
}
