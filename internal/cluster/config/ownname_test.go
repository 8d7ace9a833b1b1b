package config

import "testing"

func TestANameThatIsLoopbackOnlyHereIsRefused(t *testing.T) {
	hosts := map[string][]string{"s1": {"127.0.1.1"}, "s2": {"10.0.1.2"}, "m1": {"10.0.0.1"}, "localhost": {"127.0.0.1"}}
	lookUp := func(host string) ([]string, error) { return hosts[host], nil }
	for _, c := range []struct {
		address, manager string
		refused          bool
	}{
		{"s1:7400", "m1:7400", true},
		{"s2:7400", "m1:7400", false},
		{"s1:7400", "s1:7410", false},
		{"s1:7400", "unknown:7400", false},
		{"localhost:7400", "m1:7400", false},
	} {
		if err := checkOwnName(c.address, []Endpoint{{Address: c.manager}}, lookUp); (err != nil) != c.refused {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
