package server

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"causeway/internal/base/disk"
	"causeway/internal/base/words"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/deputylog"
	"causeway/internal/storage/store"
)

// ownName reports whether a server may overwrite, rename or delete a file of this name.
func ownName(name string) bool {
	return store.Owns(name) || deputylog.Owns(name) || isDamaged(name) || slices.Contains([]string{bootsFile, bootsCopy, catalogFile, probeFile, burstFile}, name)
}

// checkDirectory refuses a directory in which files have such names, unless some file shows by its content that a server wrote them.
// The first that a server writes is the manifest, and by the time that it renames that, it has the others.
func checkDirectory(fsys disk.FS) error {
	names, err := fsys.List()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !ownName(name) })
	if err != nil || len(names) == 0 || !store.Unmarked(fsys) {
		return err
	}
	for _, name := range names {
		if !slices.Contains([]string{bootsFile, bootsCopy, catalogFile}, undamaged(name)) {
			continue
		}
		data, err := disk.ReadFile(fsys, name)
		if err != nil || catalogRecords(data) != nil || wire.UnmarshalFile(data, new(struct{ Version int })) {
			return err
		}
	}
	return fmt.Errorf("this directory has %s, which a server would overwrite, and nothing shows that one wrote them: give the server an empty directory", words.And(names))
}
