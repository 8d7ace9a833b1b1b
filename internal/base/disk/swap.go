package disk

import (
	"errors"
	"io/fs"
	"slices"
)

// OpenOrCreate opens a file, and makes it only if it is missing.
func OpenOrCreate(directory FS, name string) (File, error) {
	f, err := directory.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return directory.Create(name)
	}
	return f, err
}

// SwapIn replaces a small file. It overwrites the spare, name+".tmp", and swaps the two, which needs no space once both exist.
// The directory must be synced before the next call: until then a crash may undo the swap.
func SwapIn(directory FS, name string, data []byte) error {
	spare := name + ".tmp"
	f, err := OpenOrCreate(directory, spare)
	if err != nil {
		return err
	}
	if err := fill(f, data); err != nil {
		return errors.Join(err, directory.Remove(spare)) // its block may be bad
	}
	return directory.Exchange(spare, name)
}

// Overwrite replaces a small file in place. A crash may leave it damaged.
func Overwrite(directory FS, name string, data []byte) error {
	f, err := OpenOrCreate(directory, name)
	if err != nil {
		return err
	}
	return fill(f, data)
}

// fill makes data a file's whole content, durably, and closes it.
func fill(f File, data []byte) error {
	return writeAndClose(f, func() error {
		// Whole pages are written without reading them, so a bad sector there does no harm.
		if _, err := f.WriteAt(slices.Concat(data, make([]byte, Alignment-len(data)%Alignment)), 0); err != nil {
			return err
		}
		return f.Truncate(int64(len(data)))
	})
}
