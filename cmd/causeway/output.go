package main

import (
	"bufio"
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"causeway/internal/base/words"
)

// table prints rows in columns. Each call of row takes one line's cells.
func (a *app) table(heads string, rows func(row func(cells ...any))) {
	out := bufio.NewWriter(a.stdout)
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(w, heads)
	rows(func(cells ...any) {
		_, _ = fmt.Fprintf(w, strings.Repeat("%v\t", len(cells)-1)+"%v\n", cells...)
	})
	_ = w.Flush()
	_ = out.Flush()
}

func orNone(text string) string { return cmp.Or(text, "-") }

func some(names []string) string { return words.Some(names, len(names)) }

func localTime(t time.Time) string { return t.Local().Format(time.DateTime) }
