package place

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestRootLeavesAnotherUsersDirectoryToThatUser(t *testing.T) {
	user := cmp.Or(os.Geteuid(), 4321) // only root can make a directory of another's
	d := &Directory{Path: t.TempDir()}
	if err := os.Chown(d.Path, user, -1); err != nil {
		t.Fatal(err)
	}
	for key, data := range map[string][]byte{"v/data/0/pack": []byte("data"), "v/finished/mark": nil} {
		if err := d.Put(t.Context(), key, data); err != nil {
			t.Fatal(err)
		}
	}
	err := filepath.Walk(d.Path, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != uint32(user) {
			t.Errorf("%s is root's", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
