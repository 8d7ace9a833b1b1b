package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/storage/store"
)

const (
	laterLevel  = cluster.NewestLevel + 1
	laterFormat = store.FormatVersion + 1
)

// laterRelease turns this tree into the next release. Behind its level it adds a field to the
// signed records, a call that each node makes, a log command that the call leads to, and a format of the store.
// Each change names a file under internal, some text there, and what replaces that; @ stands for the text itself.
var laterRelease = [][3]string{
	{"cluster/level.go", fmt.Sprint("NewestLevel Level = ", cluster.NewestLevel), fmt.Sprint("NewestLevel Level = ", laterLevel)},

	{"cluster/unit.go", "type Unit struct {", "@\nLater bool `cbor:\",omitempty\"`"},
	{"control/placement/apply.go", "was := *u", "@\nu.Later = !t.before(Format)"},

	{"cluster/wire/wire.go", "KindRaft: managers,", "@ 255: members,"},
	{"control/member/member.go", "m.tasks.Go(m.follow)", `@
		m.tasks.Go(func() {
			for m.View().Level < cluster.NewestLevel && wait.Sleep(ctx, 10*time.Millisecond) {
			}
			askLeader[bool](ctx, m, 255, true, patientRetry)
		})`},
	{"control/manager/manager.go", "answerAsLeader(m, wire.KindJoin, (*leader).join)", `@
		answerAsLeader(m, 255, func(l *leader, ctx context.Context, _ cluster.Identity, _ bool) (bool, error) {
			_, err := l.propose(ctx, &placement.Command{Later: true})
			return true, err
		})`},

	{"control/placement/command.go", "type Command struct {", "@\nLater bool `cbor:\",omitempty\"`"},
	{"control/placement/apply.go", "case c.Level != 0:", `case c.Later:
		t.epoch()
		t.decide(Decision{Action: "later", Fact: fact.Fact{Kind: fact.LevelRaised}})
		return nil
		@`},

	{"storage/store/manifest.go", fmt.Sprint("FormatVersion = ", store.FormatVersion), fmt.Sprint("FormatVersion = ", laterFormat)},
	{"storage/store/format.go", "map[cluster.Level]uint32{", "@cluster.NewestLevel: FormatVersion, "},
}

// buildLater returns the program of laterRelease.
func buildLater(t *testing.T) string {
	dir := t.TempDir()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	changed := map[string]string{}
	for i, change := range laterRelease {
		source, err := filepath.Abs("../../" + change[0])
		check(err)
		from := source
		if changed[source] != "" {
			from = changed[source]
		}
		text, err := os.ReadFile(from)
		check(err)
		if strings.Count(string(text), change[1]) != 1 {
			t.Fatalf("%s no longer has %q exactly once: adapt laterRelease", change[0], change[1])
		}
		changed[source] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		later := strings.Replace(string(text), change[1], strings.Replace(change[2], "@", change[1], 1), 1)
		check(os.WriteFile(changed[source], []byte(later), 0o600))
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{changed})
	check(err)
	overlayFile, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "causeway")
	check(os.WriteFile(overlayFile, overlay, 0o600))
	build := exec.Command("go", "build", "-overlay", overlayFile, "-ldflags", "-X main.version=later", "-o", program, "causeway/cmd/causeway")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build the later release: %v\n%s", err, out)
	}
	return program
}
