package overload

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	table "causeway/internal/testbed/bench/overload"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

var (
	tableRows = flag.String("rows", "", "the rows of `bench overload` for TestTable to play, with commas, or all")
	tableFor  = flag.Duration("flood", 10*time.Second, "how long TestTable's floods last")
	tableRuns = flag.Uint64("runs", 3, "how many seeds TestTable plays each of those rows with")
)

// TestTable plays `causeway bench overload` in virtual time, where a busy machine changes no figure:
//
//	GOMEMLIMIT=16GiB go test ./internal/testbed/sim/overload -run TestTable -timeout 0 -parallel 4 -v -rows all | grep seed=
//
// A flood takes about 3 GiB, and two minutes of a core. With no -rows it plays one short flood,
// and wants right answers, figures that make sense, and nobody else held up.
func TestTable(t *testing.T) {
	t.Parallel()
	if *tableRows == "" {
		f := playRow(t, rowsNamed(t, "flood")[0], 1, time.Second)
		if share := f["flood, % of the rest"]; share < 25 || share > 200 || f["streams late, ms"] <= 0 || f["least, % of most"] > 100 {
			t.Errorf("the figures make no sense: %v", f)
		}
		if f["streams late, ms"] > 250 || f["quiet late, ms"] > 250 {
			t.Errorf("the flood held the others up: %v", f)
		}
		return
	}
	for _, row := range rowsNamed(t, *tableRows) {
		for seed := *sim.FirstSeed; seed < *sim.FirstSeed+*tableRuns; seed++ {
			t.Run(fmt.Sprint(row.Name, "-", seed), func(t *testing.T) {
				t.Parallel()
				playRow(t, row, seed, *tableFor)
			})
		}
	}
}

func rowsNamed(t *testing.T, list string) []table.Row {
	names := strings.Split(list, ",")
	if list == "all" {
		names = nil
	}
	rows, err := table.Rows(names...)
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func playRow(t *testing.T, row table.Row, seed uint64, lasting time.Duration) map[string]float64 {
	figures := map[string]float64{}
	sim.Simulate(t, seed, sim.Shapes[0], func(t *testing.T, c *sim.Cluster) {
		values, err := row.Play(t.Context(), bed{c}, seed, lasting)
		if err != nil {
			t.Error(err)
		}
		line := fmt.Sprintf("%s seed=%d", row.Name, seed)
		for i, value := range values {
			figures[row.Figures[i].Name] = value
			line += fmt.Sprintf(" | %s: %.0f", row.Figures[i].Name, value)
		}
		t.Log(line)
	})
	return figures
}

type bed struct{ *sim.Cluster }

func (b bed) Throttle(node string, rate int64) error {
	b.Net.Choke(node, rate)
	return nil
}

func (bed) CountsOnePort() bool { return true }

// AttachAt leaves the choice of a gateway to attach.
func (b bed) AttachAt(ctx context.Context, workstation, volume, _ string) (load.Dialer, error) {
	return b.Attach(ctx, workstation, volume)
}

func (b bed) SentBytes(_ context.Context, node string) (float64, error) {
	return float64((&sim.Story{Cluster: b.Cluster}).Process(node).Links.Stats().BytesSent), nil
}
