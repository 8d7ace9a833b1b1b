package wire

import (
	"crypto/ed25519"
	"testing"

	"causeway/internal/cluster"
)

func TestOnlyRecordsAsSignedAreBelieved(t *testing.T) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	var units []cluster.Unit
	for i := range 2*signedTogether + 1 {
		units = append(units, cluster.Unit{ID: cluster.UnitOf(1, i), Epoch: 7, Primary: cluster.NodeID(i + 1)})
	}
	believed := 0
	for rec, signed := range Records(units, 3, Sign(key, 3, units)) {
		for name, change := range map[string]func(*Signed){
			"":                func(*Signed) {},
			"another primary": func(s *Signed) { s.Units[rec.ID.Index()%signedTogether].Primary++ },
			"another gap":     func(s *Signed) { s.GapEnd++ },
			"no signature":    func(s *Signed) { s.Signature = nil },
		} {
			var passed Signed
			if err := Unmarshal(Marshal(signed), &passed); err != nil {
				t.Fatal(err)
			}
			change(&passed)
			if got, ok := passed.Newer(public, rec.ID, 6); ok && name == "" && got.Primary == rec.Primary {
				believed++
			} else if ok {
				t.Errorf("unit %s was believed with %s", rec.ID, name)
			}
		}
		if _, ok := signed.Newer(public, rec.ID, 7); ok {
			t.Errorf("unit %s's record counts as newer than itself", rec.ID)
		}
	}
	if believed != len(units) {
		t.Errorf("%d of %d records were believed", believed, len(units))
	}
}
