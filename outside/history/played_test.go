package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// flaw is a rule that a played cluster breaks.
type flaw string

const (
	noFlaw       flaw = ""
	ignoresFence flaw = "ignores fences"
	ignoresOwner flaw = "ignores the owner"
	ignoresCache flaw = "ignores old caches"
	landsLate    flaw = "lands given-up writes late"
	readsOld     flaw = "reads old data"
)

// play runs a small cluster forwards, one random step in each tick. Unlike machine, it has several writers and releases.
type play struct {
	History
	random  *rand.Rand
	flaw    flaw
	now     time.Duration
	steps   []func() // any of these may happen next
	players []*player

	claims int // numbers the writers' claims
	owner  *player
	fences [2]int // for each unit, the last claim that it refuses
	blocks [4][]*Op
}

type player struct {
	*Writer
	// fence is the last claim before its handshake, and cacheFrom that before its mount's. claim is its own, or zero.
	fence, cacheFrom, claim int
	waiting                 int // requests
}

func (p *play) later(step func())    { p.steps = append(p.steps, step) }
func (p *play) oneIn(n int) bool     { return p.random.IntN(n) == 0 }
func (p *play) keeps(rule flaw) bool { return p.flaw != rule }

func played(seed uint64, f flaw) *History {
	p := &play{random: rand.New(rand.NewPCG(seed, 3)), flaw: f}
	p.Shared, p.UnitBlocks = p.oneIn(4), 2
	p.connect()
	for range 4 + p.random.IntN(30) {
		switch n := p.random.IntN(12); {
		case n < 3 && len(p.players) < 5:
			p.later(p.connect)
		case n == 3 && len(p.Releases) < 2:
			p.release()
		case n == 4:
			p.later(p.disconnect)
		default:
			p.later(p.request)
		}
		p.run(p.random.IntN(7))
	}
	p.run(1 << 20)
	return &p.History
}

func (p *play) run(steps int) {
	for ; steps > 0 && len(p.steps) > 0; steps-- {
		i := p.random.IntN(len(p.steps))
		step := p.steps[i]
		p.steps = slices.Delete(p.steps, i, i+1)
		p.now += 2
		step()
	}
}

func (p *play) connect() {
	identity := string(rune('A' + p.random.IntN(3)))
	if slices.ContainsFunc(p.players, func(o *player) bool { return o.Identity == identity && o.Opened == Never }) {
		return // the check orders one identity's connections by the ends of their handshakes
	}
	w := &player{Writer: writer(fmt.Sprint(identity, len(p.players)), identity, Never, Never)}
	w.Asked = p.now
	claimant := !p.Shared && p.oneIn(3)
	var mount *player
	at := slices.IndexFunc(p.players, func(o *player) bool { return o.Identity == identity && o.Opened < p.now && !o.ReadOnly })
	if at >= 0 && !p.Shared && p.oneIn(2) {
		mount = p.players[at]
		w.Mount = mount.Writer
	}
	p.players = append(p.players, w)
	p.later(func() {
		w.fence, w.cacheFrom = p.claims, p.claims
		if p.Shared {
			w.fence = 0
		}
		taken := p.owner != nil && p.owner.Identity != identity
		outdated := mount != nil && slices.ContainsFunc(p.players, func(o *player) bool {
			return o.claim > mount.cacheFrom && o != mount && o.Mount != w.Mount
		})
		w.ReadOnly = taken && p.keeps(ignoresOwner) || outdated && p.keeps(ignoresCache)
		if claimant && !w.ReadOnly {
			p.claim(w)
			p.Claimants = append(p.Claimants, w.Writer)
		}
		p.later(func() { w.Opened = p.now })
	})
}

func (p *play) claim(w *player) {
	if w.claim != 0 || w.ReadOnly || !p.Shared && p.claims != w.fence {
		return
	}
	p.claims++
	w.claim = p.claims
	if !p.Shared {
		p.owner = w
	}
}

func (p *play) release() {
	i := len(p.Releases)
	p.now += 2
	p.Releases = append(p.Releases, Span{p.now, Never})
	p.later(func() {
		p.owner = nil
		fence, unfenced := p.claims, len(p.fences)
		for unit := range p.fences {
			p.later(func() {
				p.fences[unit] = max(p.fences[unit], fence)
				unfenced--
				if unfenced == 0 {
					p.later(func() { p.Releases[i].End = p.now })
				}
			})
		}
	})
}

// someone returns an open connection, or nil.
func (p *play) someone() *player {
	w := p.players[p.random.IntN(len(p.players))]
	if w.Opened == Never || w.Goodbye != Never {
		return nil
	}
	return w
}

func (p *play) disconnect() {
	w := p.someone()
	if w == nil || w.waiting > 0 {
		return
	}
	w.Goodbye = p.now
	p.later(func() {
		if p.owner == w {
			p.owner, p.fences = nil, [2]int{w.claim, w.claim}
		}
	})
}

func (p *play) request() {
	w := p.someone()
	if w == nil {
		return
	}
	o := &Op{By: w.Writer, Block: []int64{0, 0, 0, 1, 2}[p.random.IntN(5)], Start: p.now, End: Never, Write: p.oneIn(2)}
	p.Ops = append(p.Ops, o)
	givenUp := o.Write && p.oneIn(4)
	if o.Write {
		o.Value = Value(len(p.Ops))
	}
	if givenUp {
		p.later(func() { o.End = p.now })
	}
	w.waiting++
	p.later(func() {
		if o.Write {
			p.claim(w)
		}
		p.later(func() {
			served := p.serve(w, o)
			p.later(func() {
				w.waiting--
				if !givenUp {
					o.End, o.OK = p.now, served
				}
			})
		})
	})
}

func (p *play) serve(w *player, o *Op) bool {
	fence, landed := &p.fences[o.Block/p.UnitBlocks], &p.blocks[o.Block]
	if !w.ReadOnly {
		*fence = max(*fence, w.fence)
	}
	if !o.Write {
		n := len(*landed)
		if !p.keeps(readsOld) && p.oneIn(3) {
			n--
		}
		if n > 0 {
			o.Value = (*landed)[n-1].Value
		}
		return true
	}
	overtaken := slices.ContainsFunc(*landed, func(next *Op) bool { return next.By.Client == w.Client && next.Start > o.End })
	if w.claim == 0 || w.claim <= *fence && p.keeps(ignoresFence) || overtaken && p.keeps(landsLate) {
		return false
	}
	*landed = append(*landed, o)
	return true
}

func describe(h *History) string {
	text := fmt.Sprintf("shared %v, releases %d", h.Shared, h.Releases)
	writers := slices.Clone(h.Claimants)
	for _, o := range h.Ops {
		text += fmt.Sprintf("\n\t%s: block %d, write %v, #%d, %d to %d, ok %v", o.By.Name, o.Block, o.Write, o.Value, o.Start, o.End, o.OK)
		if !slices.Contains(writers, o.By) {
			writers = append(writers, o.By)
		}
	}
	for i, w := range writers {
		text += fmt.Sprintf("\n\t%s opened %d to %d, left %d, read-only %v, claimant %v", w.Name, w.Asked, w.Opened, w.Goodbye, w.ReadOnly, i < len(h.Claimants))
		if w.Mount != nil {
			text += fmt.Sprintf(", with the cache of %s (%d to %d)", w.Mount.Name, w.Mount.Asked, w.Mount.Opened)
		}
	}
	return text
}

func TestPlayedClustersAreBlamedOnlyForFlaws(t *testing.T) {
	for _, f := range []flaw{noFlaw, ignoresFence, ignoresOwner, ignoresCache, landsLate, readsOld} {
		blamed := 0
		for seed := range uint64(*histories) {
			h := played(seed, f)
			faults := h.Check()
			if len(faults) == 0 {
				continue
			}
			blamed++
			if f == noFlaw && blamed <= 3 {
				t.Errorf("seed %d: %q, in %s", seed, faults, describe(h))
			}
		}
		t.Logf("%q: %d of %d blamed", f, blamed, *histories)
		if f != noFlaw && blamed == 0 {
			t.Errorf("a cluster that %s is never blamed", f)
		}
	}
}
