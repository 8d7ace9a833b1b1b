package placement

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/pmezard/go-difflib/difflib"

	"causeway/internal/cluster"
	"causeway/internal/control/owners"
)

// recordedLog is a history that a release went through. See testdata/record-logs.
type recordedLog struct {
	Start, End []byte // snapshots
	Steps      []struct {
		Entry      []byte
		Epoch      cluster.Epoch
		Generation cluster.Generation
		Refused    bool
	}
}

func recordedLogs(t *testing.T, release string) (logs []recordedLog) {
	file, err := os.Open("testdata/" + release + ".json.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	text, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(text).Decode(&logs)
	}
	if err != nil || len(logs) == 0 {
		t.Fatalf("%d logs of %s: %v", len(logs), release, err)
	}
	return logs
}

// replay starts from a snapshot and applies entries, as a manager does at its start.
func replay(t *testing.T, snapshot []byte, entries ...[]byte) (*Replay, []Result, []Outcome) {
	t.Helper()
	r := NewReplay(New())
	if err := r.Restore(1, snapshot); err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		r.Foresee(entry)
	}
	var results []Result
	var outcomes []Outcome
	for i, entry := range entries {
		c, err := Decode(entry)
		if err != nil {
			t.Fatal(err)
		}
		c.After = nil // it names an index of the Raft log, which a recording lacks
		result, err := r.Apply(uint64(i+2), c)
		if err != nil {
			t.Fatal(err)
		}
		results, outcomes = append(results, result), append(outcomes, r.Last())
	}
	return r, results, outcomes
}

// described prints a state, without the parts that are only shown to people.
func described(s *State) []string {
	p := s.p
	p.Decisions, p.Answers = nil, nil
	sorted, _ := cbor.EncOptions{Sort: cbor.SortCanonical}.EncMode() // maps have no order
	encoded, _ := sorted.Marshal(&p)
	text, err := cbor.Diagnose(encoded)
	if err != nil {
		panic(err)
	}
	return strings.SplitAfter(strings.ReplaceAll(text, ", ", ",\n"), "\n")
}

func TestReleasedLogsReplayUnchanged(t *testing.T) {
	for _, release := range []string{"dfbefa1", "b0dc396", "54d7575", "b302a5a5", "c42e6f0d", "ca46262b", "dae66154"} {
		for i, log := range recordedLogs(t, release) {
			t.Run(fmt.Sprint(release, "/", i), func(t *testing.T) {
				var entries [][]byte
				for _, step := range log.Steps {
					entries = append(entries, step.Entry)
				}
				r, results, outcomes := replay(t, log.Start, entries...)
				for at, want := range log.Steps {
					if got := outcomes[at]; got.Epoch != want.Epoch || got.Generation != want.Generation || (results[at].Err != nil) != want.Refused {
						command, _ := cbor.Diagnose(want.Entry[1:])
						t.Fatalf("%.600s\ncame to %+v (%v), but in the release to epoch %d and generation %d (refused: %v): guard the new rule with txn.before",
							command, got, results[at].Err, want.Epoch, want.Generation, want.Refused)
					}
				}
				want, _, _ := replay(t, log.End)
				diff, _ := difflib.GetUnifiedDiffString(difflib.UnifiedDiff{A: described(want.state), B: described(r.state), Context: 4})
				if diff != "" {
					t.Errorf("the state differs from the release's: guard the new rule or field with txn.before\n%.2000s", diff)
				}
			})
		}
	}
}

func entryOf(format byte, c Command) []byte {
	entry := c.Encode()
	entry[0] = format
	return entry
}

// Two commands were refused by one release, and accepted by the next when it replayed them.
func TestAnOldEntryIsJudgedAsTheLastReleaseJudgedIt(t *testing.T) {
	f := newFixture(t, 2, 2, 1)
	f.must(create("a", 1))
	f.volumeNames["a"].Ownership.Barred = []string{"10.0.0.9"}
	trashFor := Command{Set: map[string]string{"trash-for": "30d"}}
	readmit := Command{Readmit: &owners.Readmit{Name: "a", Identity: "10.0.0.9/32"}}
	for _, c := range []struct {
		command  Command
		formats  []byte // of its own entry, and then of the releases that followed
		accepted bool
	}{
		{trashFor, []byte{2}, false},
		{trashFor, []byte{2, Format}, false},
		{trashFor, []byte{2, 3, Format}, true},
		{trashFor, []byte{2, 4, Format}, true},
		{trashFor, []byte{3, Format}, true},
		{readmit, []byte{3, Format}, false},
		{readmit, []byte{3, 4, Format}, true},
		{readmit, []byte{4, Format}, true},
	} {
		entries := [][]byte{entryOf(c.formats[0], c.command)}
		for _, format := range c.formats[1:] {
			entries = append(entries, entryOf(format, Command{}))
		}
		_, results, _ := replay(t, f.Snapshot(), entries...)
		if r := results[0]; (r.Err == nil) != c.accepted || (r.Epoch != f.Epoch()) != c.accepted {
			t.Errorf("%v%v in a log of formats %v came to epoch %d from %d: %v", c.command.Set, c.command.Readmit, c.formats, r.Epoch, f.Epoch(), r.Err)
		}
	}
}

func TestAReplayThatDiffersFromTheLeadersStops(t *testing.T) {
	start := newFixture(t, 2, 2, 1).Snapshot()
	pause, nothing := Command{PauseMoves: &Switch{On: true}}, Command{}
	_, _, leaders := replay(t, start, nothing.Encode(), pause.Encode(), nothing.Encode())

	same, _, _ := replay(t, start, nothing.Encode(), pause.Encode(), nothing.Encode())
	for _, named := range leaders {
		if _, err := same.Apply(5, &Command{After: &named}); err != nil {
			t.Errorf("an equal replay stopped at %+v: %v", named, err)
		}
	}

	other, _, _ := replay(t, start, nothing.Encode(), nothing.Encode(), nothing.Encode())
	before := other.state.Epoch()
	c := create("a", 1)
	c.After = &leaders[1]
	if _, err := other.Apply(5, &c); err == nil || other.state.Epoch() != before {
		t.Errorf("a replay that differs went on to epoch %d: %v", other.state.Epoch(), err)
	}
}
