package wording

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"causeway/internal/cluster"
)

// Limit says what a limit allows.
func Limit(l cluster.Limit) string {
	var caps []string
	if l.Rate > 0 {
		caps = append(caps, humanize.IBytes(uint64(l.Rate))+"/s")
	}
	if l.IOPS > 0 {
		caps = append(caps, fmt.Sprint(l.IOPS, " IOPS"))
	}
	return cmp.Or(strings.Join(caps, " and "), "none")
}
