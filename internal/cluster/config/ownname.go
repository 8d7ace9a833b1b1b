package config

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
)

// checkOwnName refuses to listen on a name that means loopback only on this machine, as Debian's /etc/hosts has it.
// The node would join, but nobody could dial it. A cluster whose managers are all on loopback is on one machine.
func checkOwnName(address string, managers []Endpoint, lookUp func(string) ([]string, error)) error {
	resolve := func(address string) (loopback, found bool) {
		host, _, _ := net.SplitHostPort(address)
		ips, _ := lookUp(host) // a name that does not resolve is reported when it is used
		return slices.ContainsFunc(ips, func(text string) bool {
			ip, _ := netip.ParseAddr(text)
			return ip.IsLoopback()
		}), len(ips) > 0
	}
	if IsLoopback(address) {
		return nil
	}
	if loopback, _ := resolve(address); !loopback {
		return nil
	}
	for _, m := range managers {
		if loopback, found := resolve(m.Address); found && !loopback {
			_, port, _ := net.SplitHostPort(address)
			return fmt.Errorf(`on this machine, %s is a loopback address, where no other could reach it: add listen = [":%s"], or correct /etc/hosts`, address, port)
		}
	}
	return nil
}
