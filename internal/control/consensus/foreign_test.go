package consensus

import (
	"log/slog"
	"slices"
	"testing"

	"causeway/internal/base/disk"
)

func TestAFileThatIsNoLogIsKept(t *testing.T) {
	const content = "somebody's diary, in a folder that was given to a manager by mistake"
	directory := disk.NewMem(1)
	if err := disk.WriteFile(directory, logFile, []byte(content)); err != nil {
		t.Fatal(err)
	}
	s, err := openStore(directory, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if err := s.repaired(); err != nil {
		t.Fatal(err)
	}
	names, err := directory.List()
	if !slices.ContainsFunc(names, func(name string) bool {
		data, _ := disk.ReadFile(directory, name)
		return string(data) == content
	}) {
		t.Errorf("none of %v has the file's content: %v", names, err)
	}
}
