package store

import (
	"errors"
	"io/fs"
	"strconv"
	"strings"

	"causeway/internal/base/disk"
)

// isIndex goes by the whole name, since old indexes are deleted, and the directory may have other people's files.
func isIndex(name string) bool {
	generation, err := strconv.ParseUint(strings.TrimPrefix(name, indexPrefix), 10, 64)
	return err == nil && name == manifest{generation: generation}.indexName()
}

// Unmarked reports whether a directory is known to have no manifest that a store wrote.
func Unmarked(directory disk.FS) bool {
	_, err := readManifest(directory)
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged)
}

// restoreBallast makes that file anew if it is missing. It holds no data, and deleting it is an obvious way to make space.
func restoreBallast(directory disk.FS) error {
	f, err := disk.OpenOrCreate(directory, ballastName)
	if err != nil {
		return err
	}
	return f.Close()
}
