package main

import (
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
)

var (
	likeAddress = regexp.MustCompile(`^\d+(\.[\dx-]*)+$`)
	likeFile    = regexp.MustCompile(`\.(pem|crt|key|txt|csv|toml)$`)
)

// warnOfNames follows a change to an access list. The log takes any name, since it does not know what the authority has issued.
func (a *app) warnOfNames(lists ...[]string) {
	_, noAuthority := os.Stat(config.CAPath(a.dir))
	var unknown []string
	for _, entry := range slices.Concat(lists...) {
		_, notNetwork := netip.ParsePrefix(entry)
		switch {
		case notNetwork == nil, entry == cluster.Nobody, strings.HasPrefix(entry, cluster.GroupPrefix), a.hasIssued(entry):
		case likeAddress.MatchString(entry):
			a.notef("warning: %s is taken as a name, not an address: write a network like 10.1.0.0/16\n", entry)
		case likeFile.MatchString(entry):
			a.notef("warning: %s is taken as a name, not a file: give the name that the credential was issued to\n", entry)
		case noAuthority == nil: // no other directory would know
			unknown = append(unknown, entry)
		}
	}
	if len(unknown) > 0 {
		a.notef("warning: %s has issued no credential to %s: check the spelling, or run `causeway credential issue client NAME`\n", a.dir, some(unknown))
	}
}
