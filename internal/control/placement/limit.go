package placement

import (
	"cmp"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

const (
	maxLimits = 256
	// leastRate refuses a number whose unit was forgotten.
	leastRate = 64 << 10
)

var tagName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// SetLimit replaces the limit of a volume, or of one of its clients. One that caps nothing is removed.
type SetLimit struct {
	Name  string
	Limit cluster.Limit
}

func isIdentity(text string) bool {
	if addr, err := netip.ParseAddr(text); err == nil {
		return addr.Unmap().WithZone("").String() == text
	}
	if _, err := netip.ParsePrefix(text); err == nil { // which would pass for a name and a tag
		return false
	}
	name, tag, tagged := strings.Cut(text, "/")
	if !tagged {
		return clientName.MatchString(name)
	}
	return (name == "" || clientName.MatchString(name)) && tagName.MatchString(tag)
}

func checkLimit(l cluster.Limit) error {
	switch {
	case l.Rate < 0 || l.IOPS < 0:
		return fmt.Errorf("a limit cannot be %d: give a number above zero", min(l.Rate, l.IOPS))
	case l.Rate > 0 && l.Rate < leastRate:
		return fmt.Errorf("%d bytes a second would all but stop a client: give at least 64KiB/s", l.Rate)
	case l.Client != "" && !isIdentity(l.Client):
		return fmt.Errorf("%q is no client's identity: give one such as edit-7, edit-7/vm1, /vm1 or 10.1.0.7", l.Client)
	}
	return nil
}

func (t *txn) setLimit(c *SetLimit) error {
	v, err := t.volume(c.Name)
	if err := cmp.Or(err, checkLimit(c.Limit)); err != nil {
		return err
	}
	t.result.Volume = v.Volume
	limits := slices.DeleteFunc(slices.Clone(v.Limits), func(l cluster.Limit) bool { return l.Client == c.Limit.Client })
	if c.Limit.Rate > 0 || c.Limit.IOPS > 0 {
		limits = append(limits, c.Limit)
	}
	limits = slices.SortedFunc(slices.Values(limits), func(a, b cluster.Limit) int { return cmp.Compare(a.Client, b.Client) })
	switch {
	case slices.Equal(limits, v.Limits):
		return nil
	case len(limits) > maxLimits:
		return fmt.Errorf("volume %s has %d limits, which is the most: remove one with --none", v.Name, maxLimits)
	}
	v.Limits = limits
	t.decideVolume(v, ActionLimit, fact.Fact{Kind: fact.LimitSet, Limit: c.Limit})
	return nil
}
