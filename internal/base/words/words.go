// Package words puts counts and lists of names into sentences.
package words

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// shown is the most items that a list spells out.
const shown = 6

// Count words a number of things: "1 unit", "2 units".
func Count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// Some lists the first few of a total number of names: "a, b and 7 more".
func Some(names []string, total int) string {
	names = names[:min(len(names), shown)]
	if total > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), total-len(names))
	}
	return strings.Join(names, ", ")
}

// And lists names as the subject of a sentence, cutting a long list short: "s1, s2 and s3".
func And(names []string) string {
	if len(names) > shown {
		names = append(slices.Clip(names[:shown-1]), fmt.Sprintf("%d others", len(names)-shown+1))
	}
	if len(names) < 2 {
		return strings.Join(names, "")
	}
	return strings.Join(names[:len(names)-1], ", ") + " and " + names[len(names)-1]
}

// Ranges sorts names and joins those with consecutive numbers, as in "s1-40, s52 and 12 more".
func Ranges(names []string) string {
	type run struct {
		stem        string
		first, last int // -1 if the name does not end in a plain number
	}
	var all, runs []run
	for _, name := range names {
		stem := strings.TrimRight(name, "0123456789")
		if n, err := strconv.Atoi(name[len(stem):]); err == nil && stem+strconv.Itoa(n) == name {
			all = append(all, run{stem, n, n})
		} else {
			all = append(all, run{name, -1, -1})
		}
	}
	slices.SortFunc(all, func(a, b run) int { return cmp.Or(cmp.Compare(a.stem, b.stem), cmp.Compare(a.first, b.first)) })
	for _, r := range all {
		if k := len(runs) - 1; k >= 0 && runs[k].stem == r.stem && runs[k].last >= 0 && runs[k].last+1 == r.first {
			runs[k].last = r.last
		} else {
			runs = append(runs, r)
		}
	}
	var parts []string
	left := len(names)
	for _, r := range runs[:min(len(runs), shown)] {
		left -= r.last - r.first + 1
		switch {
		case r.first < 0:
			parts = append(parts, r.stem)
		case r.first == r.last:
			parts = append(parts, r.stem+strconv.Itoa(r.first))
		default:
			parts = append(parts, fmt.Sprintf("%s%d-%d", r.stem, r.first, r.last))
		}
	}
	return Some(parts, len(parts)+left)
}
