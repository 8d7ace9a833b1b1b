package link_test

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/simnet"
)

// busiest returns the most KiB a second that any of some nodes sends in the next spell.
func (f *fleet) busiest(spell time.Duration, names ...string) (most float64) {
	before := map[string]uint64{}
	for _, name := range names {
		before[name] = f.nodes[name].Stats().BytesSent
	}
	time.Sleep(spell)
	for _, name := range names {
		most = max(most, float64(f.nodes[name].Stats().BytesSent-before[name])/1024/spell.Seconds())
	}
	return most
}

// noticed returns how long it takes until some end of each of a gateway's links to some servers has called it cut.
func (f *fleet) noticed(gateway string, servers ...string) time.Duration {
	began := time.Now()
	for _, s := range servers {
		for f.peer(gateway, s).Cell() != cluster.Cut && f.peer(s, gateway).Cell() != cluster.Cut && time.Since(began) < time.Minute {
			time.Sleep(10 * ms)
		}
	}
	f.t.Log("noticed after", time.Since(began))
	return time.Since(began)
}

func TestAnIdleNodeSendsLittle(t *testing.T) {
	for _, servers := range []int{6, 60} {
		simulate(t, 3, servers, func(t *testing.T, f *fleet) {
			f.linkUp()
			if rate := f.busiest(10*time.Second, append(f.gateways, f.servers...)...); rate > 64 {
				t.Errorf("with %d servers, an idle node sends %.0f KiB/s", servers, rate)
			}
		})
	}
}

func TestAnIdleLinkThatDropsLargePacketsIsSoonCut(t *testing.T) {
	for limit, within := range map[int]time.Duration{1400: time.Second, 8000: 2500 * ms} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			simulate(t, 3, 6, func(t *testing.T, f *fleet) {
				f.linkUp()
				f.Impair("g2", "s4", simnet.Damage{MaxPacket: limit})
				if took := f.noticed("g2", "s4"); took > within {
					t.Errorf("it took %v, want at most %v", took, within)
				}
			})
		})
	}
}

func TestAWrongMTUShowsInAFleetsWholeRow(t *testing.T) {
	simulate(t, 1, 400, func(t *testing.T, f *fleet) {
		f.nodes["g1"].Monitor(f.servers)
		time.Sleep(15 * time.Second)
		for _, s := range f.servers {
			f.Impair("g1", s, simnet.Damage{MaxPacket: 1500})
		}
		if took := f.noticed("g1", f.servers...); took > 1200*ms {
			t.Errorf("it took %v, which is longer than for a clean cut", took)
		}
	})
}

func TestSearchesThatFindNothingKeepToTheBudget(t *testing.T) {
	simulate(t, 3, 12, func(t *testing.T, f *fleet) {
		f.linkUp()
		for _, s := range f.servers[:6] {
			drive(t, f.peer("g1", s), time.Hour, 16<<10)
			f.Host(s).Crash()
		}
		if rate := f.busiest(10*time.Second, "g1"); rate > 512 { // each wave has one probe beyond the budget
			t.Errorf("a gateway that misses six servers sends %.0f KiB/s", rate)
		}
	})
}

func TestOnlyTestsThatAreLateOrLostUseTheBudgetUp(t *testing.T) {
	simulate(t, 1, 1, func(t *testing.T, f *fleet) {
		allowed := func(trip time.Duration) (count int) {
			for range 100 {
				answered, may := f.nodes["s1"].MayTest(128 << 10)
				if may {
					answered(trip)
					count++
				}
			}
			return count
		}
		if brisk, late := allowed(ms), allowed(250*ms); brisk != 100 || late == 0 || late > 4 {
			t.Errorf("%d brisk tests and %d late ones of 100 were allowed", brisk, late)
		}
	})
}
