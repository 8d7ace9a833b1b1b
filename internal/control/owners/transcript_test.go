package owners

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// world is one volume, its clients' connections, and a Cluster whose gateway never stops.
type world struct {
	clients     Clients
	volume      Volume
	generation  cluster.Generation
	connections map[string]cluster.Writer
	tokens      cluster.Nonce
	shown       Release
	said        []string
}

func (*world) Level() cluster.Level { return cluster.NewestLevel }
func (*world) Export(cluster.VolumeID, string) (cluster.Snapshot, bool) {
	return cluster.Snapshot{}, false
}
func (*world) Name(cluster.NodeID) string                      { return "g1" }
func (*world) Runs(cluster.Writer) bool                        { return true }
func (*world) Connected(cluster.Writer) bool                   { return true }
func (*world) ShutsOut(*cluster.Volume, cluster.Writer) bool   { return false }
func (w *world) VolumeByID(id cluster.VolumeID) (Volume, bool) { return w.volume, id == w.volume.ID }
func (w *world) VolumeByName(name string) (Volume, bool)       { return w.volume, name == w.volume.Name }

func (w *world) Announce(_ cluster.VolumeID, news News) {
	if news == NewFence {
		w.said = append(w.said, "fence")
	}
}

func (w *world) Decide(f fact.Fact) {
	names := map[fact.Kind]string{fact.Owned: "owned", fact.Freed: "freed", fact.Released: "released", fact.Readmitted: "readmitted"}
	w.said = append(w.said, names[f.Kind])
}

var refusals = map[wire.Refusal]string{
	wire.Owned: "another owns it", wire.Barred: "barred", wire.Outdated: "outdated", wire.Interrupted: "may have an old cache",
	wire.Replaced: "replaced", wire.Untagged: "needs a tag",
}

// do carries out one line of a transcript. A connection is written as IDENTITY, or as IDENTITY#N if its client has several.
func (w *world) do(t *testing.T, verb, name string, options []string) (refusal wire.Refusal, err error) {
	v, writer := w.volume, w.connections[name]
	change := NewChange(NewView(&w.clients, w), Entry{Format: byte(w.Level())}, &w.generation, w)
	switch verb {
	case "open":
		w.tokens++
		writer.Identity, _, _ = strings.Cut(name, "#")
		writer.Token, writer.Generation, writer.Untagged = w.tokens, 0, !strings.Contains(name, "/")
		guest := slices.Contains(options, "guest")
		a, err := change.Register(&wire.Register{Volume: v.ID, Writer: writer, Shared: v.Shared, Plain: true, Guest: guest})
		writer.Generation = a.Generation
		w.connections[name] = writer
		return a.Refusal, err
	case "write":
		return change.Own(wire.Own{Volume: v.ID, Writer: writer, Began: writer.Generation}).Refusal, nil
	case "disconnect", "lose":
		clean := verb == "disconnect"
		return 0, change.Leave(&wire.Leave{Volume: v.ID, Name: v.Name, Identity: writer.Identity, Token: writer.Token,
			Generation: writer.Generation, Orderly: clean, Drained: clean})
	case "question":
		w.shown = Release{InUse: change.InUse(v.ID), LastClient: change.LastClient(v.ID)}
		return 0, nil
	case "release":
		w.shown.NoBar = name == "no-bar"
		return 0, change.Release(v, &w.shown)
	case "readmit":
		return 0, change.Readmit(v, &Readmit{Name: v.Name, Identity: name})
	}
	t.Fatalf("no such step: %s", verb)
	return 0, nil
}

func (w *world) describe() string {
	listed, o := NewView(&w.clients, w).ListedClients(w.volume.ID), &w.volume.Ownership
	return fmt.Sprintf("owner %q, away %v, outdated %v, barred %v", o.OwnerName(), listed.Away, listed.Outdated, o.Barred)
}

// Each block of a transcript is the story of a new volume, which is "owned" or "shared". Each step is followed by
// what it was refused for, or by the fences and decisions that it made. The last line is how the volume stands.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			volume := Volume{Volume: &cluster.Volume{ID: 1, Name: "v", Shared: d.Cmd == "shared"}, Record: new(Record)}
			w := &world{volume: volume, connections: map[string]cluster.Writer{}}
			var out strings.Builder
			for line := range strings.Lines(d.Input) {
				words := append(strings.Fields(line), "")
				w.said = nil
				refusal, err := w.do(t, words[0], words[1], words[2:])
				if err != nil {
					t.Fatal(err)
				}
				if refusal != 0 {
					w.said = append(w.said, "REFUSED: "+refusals[refusal])
				}
				fmt.Fprintln(&out, strings.TrimSpace(fmt.Sprintf("%-26s %s", strings.TrimSpace(line), strings.Join(w.said, ", "))))
			}
			return out.String() + w.describe()
		})
	})
}

func TestEveryKindAndStateOfARecordIsStored(t *testing.T) {
	var table ClientTable
	for kind := plainClient; kind <= viewer; kind++ {
		for state := stillOpen; state <= departed; state++ {
			table = append(table, ClientRecord{kind: kind, state: state, Volume: 1, staleness: staleness{Renamed: true}})
		}
	}
	var read Clients
	err := wire.Unmarshal(wire.Marshal(Clients{ClientTables: clientTables{"v": table}}), &read)
	if err != nil || !slices.Equal(read.ClientTables["v"], table) {
		t.Errorf("read %+v (%v)", read.ClientTables, err)
	}
}
