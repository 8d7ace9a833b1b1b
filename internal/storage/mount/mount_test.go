package mount

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// machine is a real directory in which some paths pass for mount points.
type machine struct {
	*testing.T
	*Guard
	root    string
	mounted map[string]uint64
}

func newMachine(t *testing.T, dir string) *machine {
	m := &machine{T: t, root: resolve(t.TempDir()), mounted: map[string]uint64{}}
	for _, directory := range []string{"etc", "state", "srv/my disk", "srv/other"} {
		m.must(os.MkdirAll(m.path(directory), 0o700))
	}
	m.Guard = &Guard{dir: m.path(dir), notes: []string{m.path("etc/s1.toml.mount"), m.path("state/s1")}, fstab: m.path("etc/fstab")}
	m.device = func(path string) (uint64, error) {
		_, err := os.Stat(path)
		for ; path != "/" && m.mounted[path] == 0; path = filepath.Dir(path) {
		}
		return m.mounted[path], err
	}
	m.source = func(string) (string, error) { return "/", nil }
	return m
}

func (m *machine) path(name string) string { return filepath.Join(m.root, name) }

func (m *machine) must(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

// mount with device zero unmounts.
func (m *machine) mount(name string, device uint64) { m.mounted[m.path(name)] = device }

func (m *machine) starts() {
	m.Helper()
	m.must(m.Check())
	m.must(m.Remember())
}

func (m *machine) refuses(naming string) {
	m.Helper()
	if err := m.Check(); err == nil || !strings.Contains(err.Error(), naming) {
		m.Fatalf("got %v, want a refusal that names %s", err, naming)
	}
}

func TestMissingDiskIsRefusedAndANewOneIsNot(t *testing.T) {
	for _, dir := range []string{"srv/my disk", "srv/my disk/not/made/yet", "link"} {
		t.Run(dir, func(t *testing.T) {
			m := newMachine(t, dir)
			m.must(os.Symlink("srv/my disk", m.path("link")))
			m.mount("srv/my disk", 1)
			m.starts()
			m.mount("srv/my disk", 0)
			m.refuses(m.path("srv/my disk"))
			m.mount("srv", 3)
			m.refuses(m.notes[0])
			m.mount("srv/my disk", 2)
			m.starts()

			m.mount("srv/my disk", 0)
			m.must(os.Remove(m.notes[0]))
			m.starts()
		})
	}
}

func TestFolderWithoutADiskOfItsOwnStarts(t *testing.T) {
	m := newMachine(t, "srv/other")
	m.starts()
	m.starts()
	if _, err := os.Stat(m.notes[0]); err == nil {
		t.Error("a needless note was written")
	}
}

func TestFolderMayMove(t *testing.T) {
	m := newMachine(t, "srv/my disk")
	m.mount("srv/my disk", 1)
	m.starts()
	m.mount("srv/my disk", 0)
	m.dir = m.path("srv/other")
	m.starts()
	m.mount("srv/other", 2)
	m.starts()
	m.mount("srv/other", 0)
	m.refuses(m.dir)
}

func TestNoteGoesWhereItCan(t *testing.T) {
	m := newMachine(t, "srv/my disk")
	m.mount("srv/my disk", 1)
	for _, file := range m.notes {
		m.must(os.Mkdir(file+".tmp", 0o700)) // which stops root too
	}
	if err := m.Remember(); err == nil {
		t.Error("no note could be written, and nothing said so")
	}
	m.must(os.Remove(m.notes[1] + ".tmp"))
	m.starts()
	m.mount("srv/my disk", 0)
	m.refuses(m.notes[1])
}

func TestFstabGuardsTheFirstStart(t *testing.T) {
	m := newMachine(t, "srv/my disk")
	harmless := "\n# /dev/sdb ROOT/srv xfs\n/dev/sda / ext4\n/dev/sdc none swap sw\n/dev/sdd ROOT/srv/my xfs\n/a ROOT/srv none rw,bind\nodd\n"
	write := func(text string) {
		m.must(os.WriteFile(m.fstab, []byte(strings.ReplaceAll(text, "ROOT", m.root)), 0o600))
	}
	write(harmless)
	m.must(m.Check())
	write(harmless + `LABEL=data ROOT/srv/my\040disk/ xfs nofail 0 2`)
	m.refuses(m.fstab)
	m.mount("srv/my disk", 1)
	m.must(m.Check())
	m.mount("srv/my disk", 0)
	m.must(os.WriteFile(filepath.Join(m.dir, "manifest"), nil, 0o600))
	m.must(m.Check())
}
