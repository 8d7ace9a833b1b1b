package mount

import (
	"os"
	"path/filepath"
	"testing"
)

// bind mounts a directory of some file system on the data directory, as a container's volume is.
func (m *machine) bind(device uint64, source string) {
	m.mounted[m.dir] = device
	m.source = func(string) (string, error) { return source, nil }
}

func TestBindMountOfAMissingDiskIsRefused(t *testing.T) {
	for _, onDisk := range []string{"/", "/causeway"} {
		t.Run(onDisk, func(t *testing.T) {
			m, bare := newMachine(t, "srv/my disk"), filepath.Join("/mnt/disk", onDisk)
			m.bind(1, onDisk)
			m.starts()
			m.bind(9, bare)
			m.refuses(bare)
			m.bind(2, onDisk) // a new disk
			m.starts()

			// The data is moved to the file system below on purpose.
			m.bind(9, bare)
			m.must(os.WriteFile(filepath.Join(m.dir, "manifest"), nil, 0o600))
			m.starts()
			m.must(os.Remove(filepath.Join(m.dir, "manifest")))
			m.starts()
		})
	}
}

func TestAnotherFolderOfTheHostIsNoMissingDisk(t *testing.T) {
	m := newMachine(t, "srv/my disk")
	m.bind(9, "/volumes/1/data")
	m.starts()
	m.bind(9, "/volumes/2/data")
	m.starts()
}

func TestSourceIsThePathWithinTheFileSystem(t *testing.T) {
	if got, err := source("/proc"); err != nil || got != "/" {
		t.Errorf("the root of /proc is %q: %v", got, err)
	}
	outer := resolve(t.TempDir())
	inner := filepath.Join(outer, "my disk")
	if err := os.Mkdir(inner, 0o700); err != nil {
		t.Fatal(err)
	}
	above, _ := source(outer)
	if got, err := source(inner); err != nil || got != filepath.Join(above, "my disk") {
		t.Errorf("a folder in %q is %q: %v", above, got, err)
	}
}

// The host binds the disk's directory somewhere else first, so the bare mount point's path has nothing of the old one.
func TestBindOfABindOfAMissingDiskIsRefused(t *testing.T) {
	m := newMachine(t, "srv/my disk")
	m.bind(1, "/store")
	m.starts()
	m.bind(9, "/srv/causeway")
	m.refuses("/srv/causeway")
	m.bind(2, "/store") // a new disk
	m.starts()
}
