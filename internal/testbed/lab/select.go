package lab

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"causeway/internal/cluster"
)

var rangePattern = regexp.MustCompile(`^([msgrh])(\d{1,5})(?:-([msgrh]?)(\d{1,5}))?$`)

// Select returns the nodes that text names, each once and in the order of all. A server in a bay stands for its whole process.
func Select(all []Node, text string) ([]Node, error) {
	chosen := make([]bool, len(all))
	for term := range strings.SplitSeq(text, ",") {
		names, err := expand(cluster.ProcessOf(strings.ToLower(strings.TrimSpace(term))))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			found := false
			for i := range all {
				if n := &all[i]; name == n.Name || name == n.Rack || name == n.Machine || name == "all" || name == plural(n.Role) {
					chosen[i], found = true, true
				}
			}
			if !found {
				return nil, fmt.Errorf("this lab has no %s: `causeway lab nodes` lists its nodes, machines and racks", name)
			}
		}
	}
	var out []Node
	for i := range all {
		if chosen[i] {
			out = append(out, all[i])
		}
	}
	return out, nil
}

func plural(role cluster.Role) string {
	switch role {
	case cluster.Manager:
		return "managers"
	case cluster.Server:
		return "servers"
	}
	return "gateways"
}

// expand turns a range into the names in it.
func expand(term string) ([]string, error) {
	if slices.Contains([]string{"all", "managers", "servers", "gateways"}, term) {
		return []string{term}, nil
	}
	m := rangePattern.FindStringSubmatch(term)
	if m == nil || m[3] != "" && m[3] != m[1] {
		return nil, fmt.Errorf("%q names no nodes: write s1, g1-40, h3, r2, servers, gateways, managers, or a comma list of these", term)
	}
	if m[4] == "" {
		return []string{term}, nil
	}
	first, _ := strconv.Atoi(m[2])
	last, _ := strconv.Atoi(m[4])
	if last < first {
		return nil, fmt.Errorf("%q runs backwards: write %s%d-%d", term, m[1], last, first)
	}
	var names []string
	for i := first; i <= last; i++ {
		names = append(names, m[1]+strconv.Itoa(i))
	}
	return names, nil
}
