package wire

import (
	"crypto/ed25519"
	"slices"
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
			sent := Signed{Units: slices.Clone(signed.Units), GapEnd: signed.GapEnd, Signature: signed.Signature}
			change(&sent)
			var passed Signed
			if err := Unmarshal(Marshal(sent), &passed); err != nil {
				t.Fatal(err)
			}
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

// The messages here are laid out as b302a5a5 did it, whose servers keep such records in their catalogs.
func TestARecordWithAnUnknownFieldIsBelievedAndPassedOn(t *testing.T) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	type otherUnit struct {
		cluster.Unit
		Unknown int
	}
	type otherSigned struct {
		Units     []otherUnit
		Leap      cluster.Epoch
		Signature []byte
	}
	other := otherSigned{Units: []otherUnit{{cluster.Unit{ID: 5, Epoch: 7}, 1}}, Leap: 3}
	other.Signature = ed25519.Sign(key, Marshal(other))

	var fromPartner, fromManager *Signed
	if err := Unmarshal(Marshal(other), &fromPartner); err != nil {
		t.Fatal(err)
	}
	for _, signed := range Records(fromPartner.Units, 3, [][]byte{slices.Concat(other.Signature, Marshal(other.Units))}) {
		fromManager = signed
	}
	for _, signed := range []*Signed{fromPartner, fromManager} {
		var passed Signed
		if err := Unmarshal(Marshal(signed), &passed); err != nil {
			t.Fatal(err)
		}
		if _, ok := passed.Newer(public, 5, 6); !ok {
			t.Error("it was not believed")
		}
	}
}
