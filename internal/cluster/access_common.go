package cluster

import (
	"net/netip"
	"slices"
)

// Nobody is an entry that keeps a volume closed, where empty lists would open it to all. No credential is issued to it.
const Nobody = "nobody-until-set"

// CommonAccess returns lists that give no caller more than either volume's do, and most callers all of that.
func CommonAccess(a, b *Volume) (readers, writers []string) {
	if len(a.Readers)+len(a.Writers) == 0 {
		return b.Readers, b.Writers
	}
	if len(b.Readers)+len(b.Writers) == 0 {
		return a.Readers, a.Writers
	}
	entries := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Readers, a.Writers, b.Readers, b.Writers))))
	// A name that only one side has is dropped, which leaves its holder to the networks. Those must not let a reader write.
	networksMayWrite := !slices.ContainsFunc(entries, func(entry string) bool {
		x, y := a.levelOf(entry), b.levelOf(entry)
		return !isNetwork(entry) && min(x, y) == noAccess && max(x, y) == mayRead
	})
	for _, entry := range entries {
		switch common := min(a.levelOf(entry), b.levelOf(entry)); {
		case common == mayWrite && (networksMayWrite || !isNetwork(entry)):
			writers = append(writers, entry)
		case common != noAccess:
			readers = append(readers, entry)
		}
	}
	if len(readers)+len(writers) == 0 {
		readers = []string{Nobody}
	}
	return readers, writers
}

type level int

const (
	noAccess level = iota
	mayRead
	mayWrite
)

func isNetwork(entry string) bool {
	_, err := netip.ParsePrefix(entry)
	return err == nil
}

// levelOf returns what the lists give a name wherever it is, or the addresses of a network that no narrower entry has.
func (v *Volume) levelOf(entry string) level {
	var c Caller
	readers, writers := v.Readers, v.Writers
	if network, err := netip.ParsePrefix(entry); err == nil {
		narrower := func(other string) bool {
			n, err := netip.ParsePrefix(other)
			return err == nil && n.Bits() > network.Bits()
		}
		c.Addr, readers, writers = network.Addr(), slices.DeleteFunc(slices.Clone(readers), narrower), slices.DeleteFunc(slices.Clone(writers), narrower)
	} else {
		c.Credential.Name = entry
	}
	switch read, write := c.rights(readers, writers); {
	case write:
		return mayWrite
	case read:
		return mayRead
	}
	return noAccess
}
