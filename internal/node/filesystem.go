package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"causeway/internal/base/disk"
	"causeway/internal/cluster/config"
	"causeway/internal/storage/store"
)

// checkFileSystem refuses to make a new store where it could not keep its promises. One that is there
// already may have only copies, so it runs, and `status` names it.
func checkFileSystem(settings *config.Node) (disk.Kind, error) {
	kind, err := disk.KindAt(settings.Dir)
	if err != nil {
		return kind, settings.Blame("dir", err)
	}
	if slices.ContainsFunc(filepath.SplitList(os.Getenv(config.ScratchVariable)), func(dir string) bool { return disk.SameFileSystem(dir, settings.Dir) }) {
		kind.Unfit = ""
	}
	names, _ := disk.OS(settings.Dir).List() // the directory need not exist
	if kind.Unfit == "" || slices.ContainsFunc(names, store.Owns) {
		return kind, nil
	}
	return kind, settings.Blame("dir", fmt.Errorf("%s is on %s: use ext4 or XFS as mkfs makes them by default, or for a mere trial, set %s=%[1]s",
		settings.Dir, kind.Unfit, config.ScratchVariable))
}
