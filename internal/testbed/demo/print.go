package demo

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

func (d *demo) line(label, format string, args ...any) {
	d.printf("  %-14s %s\n", label, fmt.Sprintf(format, args...))
}

func (t *take) printOutcome() {
	if len(t.stranded) > 0 {
		t.line("recovery", "served again %.1f s after the heal", t.RecoverySeconds)
		t.line("longest stall", "%.0f ms on the volumes that had a route", t.LongestStall)
	} else {
		t.line("longest stall", "%.0f ms", t.LongestStall)
	}
	t.line("errors", "%d", t.Errors)
	t.line("bytes moved", "%s", humanize.IBytes(uint64(t.BytesMoved)))
	for _, problem := range t.Problems {
		t.line("WRONG", "%s", problem)
	}
}

func (d *demo) printSummary(r Report) {
	const row = "%-18s %-10s %7s %14s %7v %12s\n"
	d.printf("\n"+row, "cut", "verdict", "after", "longest stall", "errors", "bytes moved")
	for _, o := range r.Scenes {
		d.printf(row, o.Name, o.Verdict, fmt.Sprintf("%.1f s", o.VerdictSeconds), fmt.Sprintf("%.0f ms", o.LongestStall),
			o.Errors, humanize.IBytes(uint64(o.BytesMoved)))
	}
	d.printf("Stalls count from when a request was due, on the volumes that had a route.\n")
}
