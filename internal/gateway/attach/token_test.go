package attach

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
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

func TestAProcessOfAnotherNameIsNotListedForAVolume(t *testing.T) {
	file := TokenFile{Store: disk.Whole{FS: disk.OS(t.TempDir()), Name: "s.writer"}, Lock: func() (io.Closer, error) { return io.NopCloser(nil), nil }}
	first := tokens{file: file, name: "v"}
	if err := first.change(1, func([]token) []token { return []token{{Process: "p", Token: 1, Generation: 1}} }); err != nil {
		t.Fatal(err)
	}
	later := tokens{file: file, name: "w"}
	got, err := later.of(2)
	if err != nil || len(got) != 1 || !got[0].Outdated {
		t.Fatalf("read %+v: %v", got, err)
	}
	other, namesake, renamed := cluster.Volume{ID: 2, Name: "w"}, cluster.Volume{ID: 3, Name: "v"}, cluster.Volume{ID: 1, Name: "x"}
	if k := got[0]; k.concerns(&other) || !k.concerns(&namesake) || !k.concerns(&renamed) {
		t.Errorf("the token is %+v", k)
	}
	if err := later.change(2, func(list []token) []token { return concerningAll(list, func(token) bool { return true }) }); err != nil {
		t.Fatal(err)
	}
	if got, err = first.of(1); err != nil || !got[0].concerns(&other) || !got[0].concerns(&namesake) {
		t.Errorf("after it has read both, the tokens are %+v: %v", got, err)
	}
}
