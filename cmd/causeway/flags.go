package main

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"causeway/internal/base/quantity"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

// quantityFlag is a flag that reads a number as people type it.
type quantityFlag[T ~int64] struct {
	value  *T
	kind   string
	parse  func(string) (T, error)
	format func(T) string
}

func (q quantityFlag[T]) Type() string { return q.kind }

func (q quantityFlag[T]) String() string {
	if *q.value == 0 {
		return "0"
	}
	return q.format(*q.value)
}

func (q quantityFlag[T]) Set(text string) (err error) {
	*q.value, err = q.parse(text)
	return err
}

func formatSize(n int64) string { return humanize.IBytes(uint64(n)) }

// sizeFlag adds a flag such as --size 2TB. What p holds is the default.
func sizeFlag(cmd *cobra.Command, p *int64, name, usage string) {
	cmd.Flags().Var(quantityFlag[int64]{p, "size", quantity.ParseSize, formatSize}, name, usage)
}

// durationFlag adds a flag such as --for 5m. What p holds is the default.
func durationFlag(cmd *cobra.Command, p *time.Duration, name, usage string) {
	cmd.Flags().Var(quantityFlag[time.Duration]{p, "duration", quantity.ParseDuration, formatDuration}, name, usage)
}

func formatDuration(d time.Duration) string {
	if day := 24 * time.Hour; d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return d.String()
}

var plainWord = regexp.MustCompile(`^[\w./:@%+=,-]+$`)

// shellQuote makes text one word of a command that the user may paste.
func shellQuote(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
