package fair_test

import (
	"testing"
	"time"

	"causeway/internal/transport/timing"
)

// gatewayMiB is what the gateway's processor could pass each second, if messages cost nothing.
const gatewayMiB = 600

// dozens is some workstations that flood through one gateway, and one more that plays a film.
type dozens struct {
	count int
	// told is set if the gateway says that it is short of processors.
	told    bool
	starved time.Duration
	ports   float64 // of the servers
}

// play returns the flood's MiB a second, and how late the film was once the flood had settled.
func (d dozens) play(seed uint64) (flooded float64, late time.Duration) {
	const span = 10 * time.Second
	w := newWorld(seed, 4, d.count+1)
	var floods []*client
	for _, g := range w.gateways[1:] {
		for _, writes := range []bool{false, true} {
			c := &client{gateway: g, size: mib, unit: 16 * mib, depth: 8, random: true}
			c.Writes = writes
			w.place(c, 4)
			floods = append(floods, c)
		}
	}
	film := &client{gateway: w.gateways[0], size: 512 * kib, unit: 16 * mib, depth: 4, rate: 12 * mib}
	if d.ports > 0 {
		film.rate = d.ports / 8
	}
	w.place(film, 4)
	w.passes, w.perMessage, w.starved = &queue{rate: gatewayMiB * mib}, 32*kib, d.starved
	w.setPorts(d.ports)
	var beat func()
	beat = func() {
		for _, g := range w.gateways {
			g.NoteBusy(w.now)
		}
		w.after(timing.Beat, beat)
	}
	if d.told {
		w.after(time.Second, beat)
	}
	for _, c := range floods {
		w.start(c)
	}
	w.run(span / 2)
	for _, c := range floods {
		c.got = 0
	}
	w.start(film)
	w.run(span)
	for _, c := range floods {
		flooded += float64(c.got) / mib / span.Seconds()
	}
	return flooded, w.late(film)
}

func TestDozensOfSendersGetMostOfWhatFourDoFromABusyGateway(t *testing.T) {
	t.Parallel()
	for _, starved := range []time.Duration{0, 2 * ms, 10 * ms} {
		few, _ := dozens{count: 4, told: true, starved: starved}.play(1)
		many, late := dozens{count: 36, told: true, starved: starved}.play(1)
		if many < max(few*3/4, gatewayMiB/2) || late > 500*ms {
			t.Errorf("with waits of %v, 36 senders got %.0f MiB/s and four %.0f, and a film was %v late", starved, many, few, late)
		}
	}
}

func TestABusyGatewaysWordMakesNoLongQueueInNarrowPorts(t *testing.T) {
	t.Parallel()
	for _, d := range []dozens{{count: 4, ports: 4 * mib}, {count: 4, ports: 25 * mib}, {count: 36, ports: 25 * mib}} {
		floodedBefore, lateBefore := d.play(1)
		d.told = true
		flooded, late := d.play(1)
		if flooded < floodedBefore/3 || late > lateBefore+400*ms {
			t.Errorf("%+v: the flood got %.0f MiB/s in place of %.0f, and a film was %v late in place of %v", d, flooded, floodedBefore, late, lateBefore)
		}
	}
}
