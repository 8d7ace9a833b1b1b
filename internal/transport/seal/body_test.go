package seal

import (
	"fmt"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
)

// keyAfterRevert returns a body's key in a history that begins with the same generator and the same clock as every other.
func keyAfterRevert(t *testing.T, suite Suite, body []byte) (key BodyKey) {
	cryptotest.SetGlobalRandom(t, 1)
	synctest.Test(t, func(*testing.T) { key = NewBodyKey(suite, body) })
	return key
}

// If anything else went into a key, a hypervisor that replays it would decide whether two bodies share one.
func TestOnlyItsBodyAndSuiteTellAKeyFromAnotherHistorys(t *testing.T) {
	key := keyAfterRevert(t, GCM, forgotten)
	if keyAfterRevert(t, GCM, forgotten) != key {
		t.Fatal("the key depends on more than the body and what was drawn")
	}
	other := keyAfterRevert(t, GCM, repeated)
	if shareKeyStream(key.Cipher(GCM).Seal(nil, 0, forgotten), other.Cipher(GCM).Seal(nil, 0, repeated)) {
		t.Error("two bodies share a key stream")
	}
	if keyAfterRevert(t, AEGIS, forgotten) == key {
		t.Error("two suites share a key")
	}
}

func TestEveryByteOfABodyGoesIntoItsKey(t *testing.T) {
	drawn := BodyKey{1}
	for _, size := range []int{63, 64, 16<<10 + 65} {
		body := make([]byte, size+1)
		keys := map[BodyKey]bool{drawn.boundTo(GCM, body[:size]): true, drawn.boundTo(GCM, body): true}
		for i := range size {
			body[i] = 1 << (i % 8)
			keys[drawn.boundTo(GCM, body[:size])] = true
			body[i] = 0
		}
		if len(keys) != size+2 {
			t.Errorf("%d bodies of about %d bytes have %d keys", size+2, size, len(keys))
		}
	}
}

func TestABodyAloneDoesNotGiveItsKey(t *testing.T) {
	if first, second := NewBodyKey(GCM, repeated), NewBodyKey(GCM, repeated); first == second {
		t.Error("the key does not depend on what was drawn")
	}
}

func BenchmarkBodyKey(b *testing.B) {
	for _, size := range []int{20 << 10, 64 << 10, 1 << 20} {
		body := make([]byte, size)
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				NewBodyKey(GCM, body)
			}
		})
	}
}
