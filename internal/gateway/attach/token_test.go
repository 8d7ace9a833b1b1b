package attach

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"causeway/internal/base/disk"
)

func TestAReleasedWriterFileOpens(t *testing.T) {
	const stored = `{"version":1,"boot":"b","cluster":7,"volume":3,"tokens":[` +
		`{"process":"pid 1, started at tick 2","token":11,"generation":0,"outdated":true},` +
		`{"process":"pid 3, started at tick 4","token":12,"generation":9,"wrote":true}]}`
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "s.writer"), []byte(stored), 0o600); err != nil {
		t.Fatal(err)
	}
	kept := tokens{file: TokenFile{Store: disk.Whole{FS: disk.OS(dir), Name: "s.writer"}}, scope: tokenScope{Boot: "b", Cluster: 7}}
	want := []token{{Process: "pid 1, started at tick 2", Token: 11, Outdated: true}, {Process: "pid 3, started at tick 4", Token: 12, Generation: 9}}
	if got, err := kept.of(3); err != nil || !slices.Equal(got, want) {
		t.Fatalf("read %+v: %v", got, err)
	}
	want[1].Generation, want[1].Outdated = 0, true
	if got, err := kept.of(4); err != nil || !slices.Equal(got, want) {
		t.Fatalf("for another volume of the name, read %+v: %v", got, err)
	}
}
