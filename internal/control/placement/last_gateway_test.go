package placement

import "testing"

func TestNoDrainOrMaintenanceTakesTheLastGateway(t *testing.T) {
	f := newFixture(t, 0, 0, 0)
	for _, n := range [][3]string{{"s1", "r1", "a:1"}, {"s2", "r2", "b:1"}, {"s3", "r3", "c:1"}, {"g1", "", "a:2"}, {"g2", "", "b:2"}, {"g3", "", "d:2"}} {
		start := f.start(n[0], n[1])
		start.Join.Addr = n[2]
		f.must(start)
	}
	keep := &KeepGateway{}
	drain := func(name string) Command { return Command{Drain: &Switch{name, true}, KeepGateway: keep} }
	maintain := func(servers ...string) Command {
		return Command{Maintain: &Maintain{Servers: servers, On: true}, KeepGateway: keep}
	}
	f.must(drain("g3"))
	f.refuse(maintain("s1", "s2"), "no gateway")
	f.must(maintain("s1"))
	f.refuse(maintain("s2"), "take g2 away")
	f.refuse(drain("g2"), "take g2 away")
	f.must(drain("g1"))
	f.must(Command{Maintain: &Maintain{Servers: []string{"s1"}}})
	f.refuse(drain("g2"), "take g2 away")

	f.must(Command{Drain: &Switch{"g2", true}}) // forced, or in a released log
	for _, harmless := range []Command{drain("g2"), drain("s3"), maintain("s3")} {
		f.must(harmless)
	}
}
