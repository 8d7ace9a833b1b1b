package cluster

import (
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestADoneIsReadWithOrWithoutItsKey(t *testing.T) {
	want := Done{Request: 7, Epoch: 3, Volume: 2, Loss: &Loss{Server: "s1"}, Name: "v", Size: 8192, UnitSize: 4096, Shared: true}
	released := []any{7, 3, 2, false, false, want.Loss, "v", 8192, 4096, true}
	for key, stored := range map[Nonce][]any{0: released, 9: append(released, 9, Stripe{})} {
		data, err := cbor.Marshal([]any{stored})
		if err != nil {
			t.Fatal(err)
		}
		var got []Done
		err = cbor.Unmarshal(data, &got)
		want.Key = key
		if err != nil || !reflect.DeepEqual(got, []Done{want}) {
			t.Errorf("%v reads as %+v, %v", stored, got, err)
		}
	}
}
