package wire

import (
	"testing"

	"causeway/internal/cluster"
)

func TestASealFitsOneReceiptOfOneUnit(t *testing.T) {
	key, other := NewReceiptKey([]byte("one")), NewReceiptKey([]byte("another"))
	given := Receipt{Head: cluster.Head{Epoch: 3, Seq: 4}, Since: 2}
	sealed := ParseReceipt(key.Sign(1, given).Append(nil))
	if got := key.Open(1, sealed); got != given {
		t.Errorf("%v came back as %v", given, got)
	}
	raised, laterTerm := sealed, sealed
	raised.Head.Seq++
	laterTerm.Since++
	for name, got := range map[string]Receipt{
		"no seal": key.Open(1, given), "another unit": key.Open(2, sealed), "another key": other.Open(1, sealed),
		"a higher head": key.Open(1, raised), "a later term": key.Open(1, laterTerm),
	} {
		if got != (Receipt{}) {
			t.Errorf("a receipt with %s was taken", name)
		}
	}
}
