package link

import (
	"math/rand/v2"
	"testing"
)

func TestTheTableOfCallsAgreesWithAMap(t *testing.T) {
	random, model := rand.New(rand.NewPCG(1, 1)), map[CallID]*call{}
	var table callTable
	end := func(id CallID) {
		c := table.get(id)
		if c != model[id] {
			t.Fatalf("call %d is %p, not %p", id, c, model[id])
		}
		if c != nil {
			table.remove(c)
			delete(model, id)
		}
	}
	for last := CallID(1); last < 20_000; last++ {
		model[last] = &call{id: last}
		table.add(model[last])
		end(last + 1 - CallID(random.IntN(min(int(last), 1000))))
		if last%5000 == 0 {
			for id := range last + 2 {
				end(id)
			}
		}
	}
}
