package standing_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"causeway/internal/cluster/wire"
	"causeway/internal/storage/standing"
)

// Each line of a transcript has the fields of one copy that are set. The command says whether it is counted, or else its phase.
func TestTranscripts(t *testing.T) {
	patience := standing.Patience{StallAfter: time.Second, Lag: 40 * time.Millisecond}
	phases := map[string]standing.Phase{"filling": standing.Filling, "trailing": standing.Trailing, "required": standing.Required}
	causes := map[wire.Cause]string{wire.Overdue: ", overdue", wire.MissedPing: ", missed a ping"}
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			for line := range strings.Lines(d.Input) {
				line = strings.TrimSpace(line)
				if phase, learns := phases[d.Cmd]; learns {
					fmt.Fprintf(&out, "%s: %v\n", line, with(t, standing.Learner{Phase: phase}, line).Judge(patience))
					continue
				}
				state, cause := with(t, standing.Counted{}, line).Judge()
				fmt.Fprintf(&out, "%s: %v%s\n", line, state, causes[cause])
			}
			return out.String()
		})
	})
}

// with sets some fields, which are written as Flag or Name=DURATION.
func with[T any](t *testing.T, signs T, fields string) T {
	for word := range strings.FieldsSeq(fields) {
		name, value, timed := strings.Cut(word, "=")
		field := reflect.ValueOf(&signs).Elem().FieldByName(name)
		if !timed {
			field.SetBool(true)
			continue
		}
		d, err := time.ParseDuration(value)
		if err != nil {
			t.Fatal(err)
		}
		field.SetInt(int64(d))
	}
	return signs
}
