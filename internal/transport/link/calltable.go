package link

// callTable finds unanswered calls by their numbers. Those are consecutive, so their low bits need no hashing,
// and a chain has a second call only beside one that has waited long. A map cost a gateway 3% for small reads.
type callTable struct {
	chains []*call // their number is a power of two, and more than count
	count  int
}

// An empty table keeps at most keptChains.
const leastChains, keptChains = 4, 256

func (t *callTable) chain(id CallID) **call { return &t.chains[id&CallID(len(t.chains)-1)] }

// find returns the pointer to a call, or else the nil at the end of its chain.
func (t *callTable) find(id CallID) **call {
	at := t.chain(id)
	for *at != nil && (*at).id != id {
		at = &(*at).inChain
	}
	return at
}

// get returns nil for a call that has ended.
func (t *callTable) get(id CallID) *call {
	if t.count == 0 {
		return nil
	}
	return *t.find(id)
}

func (t *callTable) add(c *call) {
	if t.count+1 >= len(t.chains) {
		t.grow()
	}
	head := t.chain(c.id)
	c.inChain, *head = *head, c
	t.count++
}

func (t *callTable) grow() {
	old := t.chains
	*t = callTable{chains: make([]*call, max(2*len(old), leastChains))}
	for _, c := range old {
		for c != nil {
			next := c.inChain
			t.add(c)
			c = next
		}
	}
}

func (t *callTable) remove(c *call) {
	*t.find(c.id) = c.inChain
	t.count--
	if t.count == 0 && len(t.chains) > keptChains {
		t.chains = nil
	}
}
