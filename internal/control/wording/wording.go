// Package wording turns the log's facts into sentences for people.
package wording

import (
	"slices"
	"strings"
	"sync"
	"text/template"

	"github.com/dustin/go-humanize"

	"causeway/internal/base/words"
	"causeway/internal/control/fact"
	"causeway/internal/control/placement"
)

var templates = sync.OnceValue(func() *template.Template {
	all := template.New("")
	all.Funcs(template.FuncMap{
		"count": words.Count,
		"list":  words.And,
		"some":  func(names []string) string { return words.Some(names, len(names)) },
		"join":  strings.Join,
		"size":  func(n int64) string { return humanize.IBytes(uint64(n)) },
		"limit": Limit,
		"add":   func(a, b int64) int64 { return a + b },
		"word":  func(f *fact.Fact) string { return execute(all, *f) },
	})
	for kind, text := range sentences {
		template.Must(all.New(string(kind)).Parse(text))
	}
	return all
})

func execute(all *template.Template, f fact.Fact) string {
	var b strings.Builder
	if err := all.ExecuteTemplate(&b, string(f.Kind), f); err != nil {
		return string(f.Kind) // a later release recorded it
	}
	return b.String()
}

// Sentence words a fact.
func Sentence(f fact.Fact) string { return execute(templates(), f) }

// Reason returns a decision's reason, as one plain sentence.
func Reason(d *placement.Decision) string {
	if d.Fact.Kind == "" {
		return d.Reason
	}
	return Sentence(d.Fact)
}

// Evidence returns what a decision rests on.
func Evidence(d *placement.Decision) []string {
	evidence := slices.Clone(d.Evidence)
	for _, f := range d.Details {
		evidence = append(evidence, Sentence(f))
	}
	return evidence
}

// Alternatives returns what a decision turned down, each with why.
func Alternatives(d *placement.Decision) []string {
	if d.Action == placement.ActionDegrade {
		return []string{"Waiting for both copies: writes would stall, and then fail at the deadline."}
	}
	return d.Alternatives
}
