// Command manual writes what the manual takes from the code: the references for settings, the API and
// metrics, and the journal's lists of titles. Run it from the repository's root:
//
//	go run ./internal/testbed/manual
package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
)

// files holds the text that each file should have, by its path from the repository's root.
type files map[string]string

func main() {
	if err := regenerate(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "manual:", err)
		os.Exit(1)
	}
}

func regenerate(ctx context.Context) error {
	scratch, err := os.MkdirTemp("", "causeway-manual-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	all, err := references(ctx, scratch)
	if err != nil {
		return err
	}
	lists, err := journalLists()
	if err != nil {
		return err
	}
	maps.Copy(all, lists)
	for path, text := range all {
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// references returns the pages that must agree with the code.
func references(ctx context.Context, scratch string) (files, error) {
	code, err := loadSource()
	if err != nil {
		return nil, err
	}
	nodeFile, err := settingsTable(code, "NodeFile")
	if err != nil {
		return nil, err
	}
	clusterFile, err := settingsTable(code, "Cluster")
	if err != nil {
		return nil, err
	}
	operations := findOperations(code)
	spec, err := openAPI(ctx, code, operations)
	if err != nil {
		return nil, err
	}
	metrics, err := metricsTables(ctx, scratch)
	if err != nil {
		return nil, err
	}
	f := files{"docs/openapi.json": spec}
	return f, errors.Join(
		f.fill("docs/settings.md", "node", nodeFile),
		f.fill("docs/settings.md", "cluster", clusterFile),
		f.fill("docs/cluster-settings.md", "settings", clusterSettingsTable()),
		f.fill("docs/api.md", "operations", operationsTable(operations)),
		f.fill("docs/monitoring.md", "metrics", metrics),
	)
}

// fill replaces the generated part of that name in a page that is otherwise written by hand.
func (f files) fill(path, part, text string) error {
	page, loaded := f[path]
	if !loaded {
		stored, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		page = string(stored)
	}
	begin, end := "<!-- generated: "+part+" -->\n", "<!-- end -->\n"
	before, rest, _ := strings.Cut(page, begin)
	_, after, found := strings.Cut(rest, end)
	if !found {
		return fmt.Errorf("%s lacks the lines %q and %q", path, begin, end)
	}
	f[path] = before + begin + text + end + after
	return nil
}

// table is a Markdown table.
type table struct{ strings.Builder }

func newTable(headings ...string) *table {
	t := new(table)
	t.row(headings...)
	t.WriteString(strings.Repeat("|---", len(headings)) + "|\n")
	return t
}

func (t *table) row(cells ...string) {
	for _, cell := range cells {
		t.WriteString("| " + strings.ReplaceAll(cell, "|", `\|`) + " ")
	}
	t.WriteString("|\n")
}

func literal(text string) string { return "`" + text + "`" }
