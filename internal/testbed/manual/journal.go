package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// journalLists returns the README of each of the journal's directories, with its entries' titles.
// No test asks that these be current, so that a new entry needs no other change.
func journalLists() (files, error) {
	areas, err := filepath.Glob("journal/bugs/*/README.md")
	if err != nil {
		return nil, err
	}
	f := files{}
	for _, index := range append(areas, "journal/design/README.md") {
		entries, err := filepath.Glob(filepath.Join(filepath.Dir(index), "*.md"))
		if err != nil {
			return nil, err
		}
		var list strings.Builder
		for _, entry := range entries {
			if entry == index {
				continue
			}
			text, err := os.ReadFile(entry)
			if err != nil {
				return nil, err
			}
			title, _, _ := strings.Cut(string(text), "\n")
			fmt.Fprintf(&list, "- [%s](%s)\n", strings.TrimPrefix(title, "# "), filepath.Base(entry))
		}
		if err := f.fill(index, "titles", list.String()); err != nil {
			return nil, err
		}
	}
	return f, nil
}
