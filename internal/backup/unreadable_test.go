package backup

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"causeway/internal/backup/place"
)

// refusing returns the place as it is while it does not serve the objects whose keys contain some text.
func (r rig) refusing(text string) rig {
	return r.with(func(call, key string) error {
		if call == "get" && strings.Contains(key, text) {
			return errStaged
		}
		return nil
	})
}

func TestAnUnreadableObjectIsNoDamage(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	for i := range int64(3) {
		r.create(v.write(8*i, 8))
	}
	before := maps.Clone(r.objects)
	for _, key := range append(r.contents(), "masters/") {
		maps.Copy(r.objects, before)
		cold := r.refusing(key)
		checked, err := cold.Verify(t.Context(), cold.all())
		r.must(err)
		unreadable := filter(checked, func(b Backup) bool { return b.State == Unreadable })
		if len(unreadable) == 0 || len(filter(checked, func(b Backup) bool { return b.State == Damaged })) > 0 {
			t.Errorf("without %s, the backups are %v", key, checked)
		}
		unlisted := filter(cold.all(), func(b Backup) bool { return b.State != Whole })
		_, choice := cold.Choose(t.Context(), "", "a")
		said := fmt.Sprint(choice, cold.prune(1))
		for _, wrong := range []string{"backup delete", "new backup", "not whole", "damaged"} {
			if strings.Contains(said, wrong) {
				t.Errorf("without %s, the commands say: %s", key, said)
			}
		}
		for _, b := range unlisted {
			_, err := r.Named(t.Context(), b.ID)
			r.must(err)
		}
		r.check(v)
	}
}

func TestDamageShowsBesideAnUnreadableObject(t *testing.T) {
	for lost := range 2 {
		r, v := newRig(t), newVolume("a", 1)
		r.create(v.write(0, 1).write(perSegment, 1))
		packs := r.keys(packSuffix)
		delete(r.objects, packs[lost])
		checked, err := r.refusing(packs[1-lost]).Verify(t.Context(), r.all())
		if err != nil || checked[0].State != Damaged || len(checked[0].Faults) != 2 {
			t.Errorf("got %v, %v", checked, err)
		}
	}
}

func TestAPackOfUnknownSizeIsNoDamage(t *testing.T) {
	err := newRig(t).checkListed(0, pack{Name: "a", Size: block}, map[string]int64{"a": place.UnknownSize})
	if err == nil || isDamage(err) {
		t.Errorf("got %v", err)
	}
}
